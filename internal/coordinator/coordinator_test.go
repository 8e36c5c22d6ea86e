package coordinator

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

func TestConcurrentUpdatesAreSerializedAndWatched(t *testing.T) {
	t.Parallel()
	const incrementCount = 10
	cluster := startTestCluster(t, 3)
	var group sync.WaitGroup
	for _, node := range cluster.nodes {
		group.Go(func() {
			for range incrementCount {
				_, err := node.watcher.Update(t.Context(), func(state *topology.State) error {
					state.Controls.CopyRate++
					return nil
				})
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
	expectedRate := int64(incrementCount * len(cluster.nodes))
	require.Equal(t, expectedRate, cluster.readCopyRate())
	for index := range cluster.nodes {
		cluster.waitForCopyRate(index, expectedRate)
	}
}

func TestStoreContract(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	for name, store := range map[string]topology.Store{
		"etcd": cluster.client, "memory": topology.NewMemoryStore(topology.State{}),
	} {
		t.Run(name, func(t *testing.T) {
			errRejected := errors.New("rejected")
			_, err := store.Update(t.Context(), func(*topology.State) error { return errRejected })
			require.ErrorIs(t, err, errRejected)

			for _, key := range []string{"a/3", "a/1", "b/1", "a/2", "a/1"} {
				require.NoError(t, store.CreateRecord(t.Context(), key, []byte(key)))
			}
			require.ErrorIs(t, store.CreateRecord(t.Context(), "a/1", []byte("other")), topology.ErrRecordExists)
			records, err := store.ListRecords(t.Context(), "a/", "a/1", 1)
			require.NoError(t, err)
			require.Equal(t, []topology.Record{{Key: "a/2", Value: []byte("a/2")}}, records)
			records, err = store.ListRecords(t.Context(), "a/", "", 0)
			require.NoError(t, err)
			require.Len(t, records, 3)
		})
	}
}

func TestRepeatedSwapIsRecognizedAfterLaterUpdates(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	state, err := cluster.client.Read(t.Context())
	require.NoError(t, err)
	state.Revision++
	isSwapped := func(token string) bool {
		var response swapResponse
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			response, err = callAnyMember(t.Context(), cluster.client, swapEndpoint, swapRequest{
				State: state, Token: token,
			})
			assert.NoError(collector, err)
		}, testTimeout, pollInterval)
		return response.IsSwapped
	}
	require.True(t, isSwapped("first"))
	cluster.setCopyRate(7)
	require.True(t, isSwapped("first"))
	require.False(t, isSwapped("second"))
	require.EqualValues(t, 7, cluster.readCopyRate())
}

func TestPeerPortRequiresClientCertificate(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	getMembers := func(tlsConfig *tls.Config) error {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		response, err := client.Get(getPeerURL(cluster.configuration.Nodes[0]).String() + "/members")
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			err = errors.New(response.Status)
		}
		return errors.Join(err, response.Body.Close())
	}
	identity, err := pki.Load(cluster.configuration.SecretsDirectory, cluster.configuration.Nodes[1].Name)
	require.NoError(t, err)
	require.NoError(t, getMembers(identity.NewClientTLS()))
	require.Error(t, getMembers(&tls.Config{RootCAs: identity.NewClientTLS().RootCAs}))

	revokedTLS := identity.NewClientTLS()
	require.NoError(t, os.Remove(identity.CertificateFile))
	require.NoError(t, pki.Generate(cluster.configuration.SecretsDirectory, cluster.configuration.Nodes))
	require.ErrorContains(t, getMembers(revokedTLS), "401")
}

func TestMembersStopDialingARevokedPeerAndKeepTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	identity := cluster.nodes[2].member.environment.Identity
	cluster.nodes[2].stop()

	// This server replaces the stopped member, with the certificate that is about to be revoked.
	var requestCount, refusalCount atomic.Int64
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		refusalCount.Store(0)
		response.Header().Set("Connection", "close")
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	require.NoError(t, peer.Listener.Close())
	peer.Listener, peer.TLS =
		hosttest.Listen(t, cluster.configuration.Nodes[2].EtcdPeerAddress), identity.NewServerTLS()
	peer.Config.ErrorLog = log.New(writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("remote error: tls: bad certificate")) {
			refusalCount.Add(1)
		}
	}), "", 0)
	peer.StartTLS()
	defer peer.Close()
	require.Eventually(t, func() bool { return requestCount.Load() > 0 }, testTimeout, pollInterval)

	require.NoError(t, os.Remove(identity.CertificateFile))
	require.NoError(t, pki.Generate(cluster.configuration.SecretsDirectory, cluster.configuration.Nodes))
	const consecutiveRefusalCount = 50
	require.Eventually(t, func() bool { return refusalCount.Load() > consecutiveRefusalCount },
		testTimeout, pollInterval)
	cluster.setCopyRate(5)

	peer.Close()
	cluster.startNode(2)
	cluster.waitForMembers()
	cluster.nodes[0].stop()
	require.EqualValues(t, 5, cluster.readCopyRate())
}

type writerFunc func(content []byte)

func (write writerFunc) Write(content []byte) (int, error) {
	write(content)
	return len(content), nil
}

func TestNodeStartsFromCacheWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.setCopyRate(5)
	cluster.waitForCachedCopyRate(3, 5)
	for _, node := range cluster.nodes[1:] {
		node.stop()
	}
	cluster.startNode(3)
	known, _ := cluster.nodes[3].watcher.Get()
	require.EqualValues(t, 5, known.Controls.CopyRate)
	_, err := cluster.client.Read(t.Context())
	require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))

	cluster.nodes[0].stop()
	for index := range 3 {
		cluster.startNode(index)
	}
	require.EqualValues(t, 5, cluster.readCopyRate())
	cluster.waitForMembers()
}

func TestNodeIgnoresACacheWithADamagedVersion(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.nodes[1].stop()
	require.NoError(t, statefile.Save(cluster.nodes[1].watcher.cachePath, topology.FormatVersion+2, topology.State{
		Revision: 99,
	}))
	cluster.startNode(1)
	cluster.setCopyRate(6)
	cluster.waitForCopyRate(1, 6)
}

func TestCacheOfAnEarlierMigrationDoesNotReplaceTheTopology(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.updateState(func(state *topology.State) { state.RunID, state.Controls.CopyRate = "current", 1 })
	current, _ := cluster.client.Get()
	earlier := current.Clone()
	earlier.RunID, earlier.Revision, earlier.Controls.CopyRate = "earlier", 99, 2
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := watchEndpoint.Receive(ctx, cluster.client.rpcClient, cluster.configuration.Nodes[0], earlier,
		func([]byte) error { return nil })
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err), err)

	// A member that restarts asks every node for its state.
	cluster.nodes[1].stop()
	require.NoError(t, statefile.Save(cluster.nodes[1].watcher.cachePath, topology.FormatVersion, earlier))
	cluster.startNode(1)
	cluster.waitForCachedCopyRate(0, 1)
	cluster.nodes[0].stop()
	cluster.startNode(0)
	require.EqualValues(t, 1, cluster.readCopyRate())
	known, _ := cluster.nodes[0].watcher.Get()
	require.Equal(t, current, known)
}

func TestWatchOfAnotherMigrationIsRefusedOnceTheMemberHasARunID(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := watchEndpoint.Receive(ctx, cluster.client.rpcClient, cluster.configuration.Nodes[0], topology.State{
		RunID: "earlier",
	}, func(message []byte) error {
		var state topology.State
		require.NoError(t, codec.Unmarshal(message, &state))
		require.Empty(t, state.RunID)
		cluster.updateState(func(state *topology.State) { state.RunID = "current" })
		return nil
	})
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err), err)
}

// The record is committed on node0 and node1 only. If node1 voted with its old log, node1 and node2
// could elect a leader without the record, which no node's cache can restore.
func TestMemberWithOldOrEmptyDiskCatchesUp(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			replaceDisk := func() { cluster.wipeNode(1) }
			if disk == "old" {
				replaceDisk = cluster.saveDisk(1)
			}
			cluster.nodes[2].stop()
			cluster.setCopyRate(1)
			require.NoError(t, cluster.client.CreateRecord(t.Context(), "key", []byte("value")))
			replaceDisk()
			cluster.startNode(2)
			cluster.startNode(1)
			cluster.waitForMembers()

			cluster.nodes[0].stop()
			cluster.setCopyRate(2)
			records, err := cluster.client.ListRecords(t.Context(), "", "", 0)
			require.NoError(t, err)
			require.Len(t, records, 1)
		})
	}
}

// The record is committed on node0 and node1 only, and node0 is down when node1 returns without it.
func TestOldDiskFormsNoQuorumWhileAnotherMemberIsDown(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"the member returns", "its site is declared lost"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			restoreOldDisk := cluster.saveDisk(1)
			cluster.nodes[2].stop()
			cluster.setCopyRate(1)
			require.NoError(t, cluster.client.CreateRecord(t.Context(), "key", []byte("value")))
			cluster.waitForCopyRate(3, 1)
			cluster.nodes[0].stop()
			restoreOldDisk()
			cluster.startNode(1)
			cluster.startNode(2)
			_, err := cluster.client.Read(t.Context())
			require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
			for _, node := range cluster.nodes[1:3] {
				require.Contains(t, node.member.GetStatus().LastError, "--force-quorum")
			}

			if outcome == "its site is declared lost" {
				AssumeSiteLostEndpoint.CallAll(t.Context(), cluster.client.rpcClient,
					cluster.configuration.Nodes[1:3], "site0")
				require.EqualValues(t, 1, cluster.readCopyRate(), "the state that node3 knows")
				return
			}
			cluster.startNode(0)
			cluster.waitForMembers()
			records, err := cluster.client.ListRecords(t.Context(), "", "", 0)
			require.NoError(t, err)
			require.Len(t, records, 1)
		})
	}
}

// A learner keeps reporting the leader that it last knew, so a member that took it for a voter would wait for it
// forever.
func TestQuorumReturnsAfterARestartWhileAnotherMemberIsALearner(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.nodes[0].stop()
	cluster.startNode(0)
	var status Status
	require.Eventually(t, func() bool {
		status = cluster.nodes[0].member.GetStatus()
		return status.HasLeader && status.HasData
	}, testTimeout, time.Millisecond)
	require.Contains(t, status.Voters, "node0", "a learner must not report data")

	cluster.nodes[0].stop()
	cluster.startNode(0)
	require.Eventually(t, func() bool { return cluster.nodes[0].member.GetStatus().HasLeader },
		testTimeout, time.Millisecond)
	cluster.nodes[1].stop()
	cluster.startNode(1)
	cluster.waitForMembers()
}

func TestLastMemberWithDataRebuildsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	require.NoError(t, cluster.nodes[0].watcher.CreateRecord(t.Context(), "key", []byte("value")))
	_, err := readEndpoint.Call(t.Context(), cluster.client.rpcClient, cluster.configuration.Nodes[0], rpc.Empty{})
	require.NoError(t, err)
	cluster.wipeNode(1)
	cluster.wipeNode(2)
	cluster.startNode(1)
	cluster.startNode(2)
	cluster.waitForMembers()
	records, err := cluster.nodes[2].watcher.ListRecords(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Len(t, records, 1)
}

func TestOnlyMemberRecoversTheStateFromOtherNodes(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	restoreOldDisk := cluster.saveDisk(0)
	cluster.setCopyRate(9)
	cluster.waitForCachedCopyRate(1, 9)
	restoreOldDisk()
	cluster.nodes[1].stop()
	// The delay exceeds the idle timeout of a first call.
	cluster.startSlowNode(1, 6*time.Second)
	cluster.startNode(0)
	require.Eventually(t, func() bool { return cluster.nodes[0].member.GetStatus().HasLeader },
		testTimeout, time.Millisecond)
	known, _ := cluster.nodes[0].watcher.Get()
	require.EqualValues(t, 9, known.Controls.CopyRate, "state before etcd answers")
	require.EqualValues(t, 9, cluster.readCopyRate(), "first answer after an old disk")
	cluster.wipeNode(0)
	cluster.startNode(0)
	require.EqualValues(t, 9, cluster.readCopyRate(), "first answer after an empty disk")
}

func TestSpareReplacesTheMemberOfARemovedSite(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 4)
	require.False(t, cluster.nodes[3].member.GetStatus().IsRunning)
	_, err := AcquireLeadershipEndpoint.Call(t.Context(), cluster.client.rpcClient,
		cluster.configuration.Nodes[0], rpc.Empty{})
	require.NoError(t, err)
	cluster.updateState(func(state *topology.State) {
		state.Sites = slices.DeleteFunc(state.Sites, func(site string) bool { return site == "site0" })
	})
	cluster.waitForMembers()
	cluster.nodes[0].stop()
	cluster.nodes[1].stop()
	cluster.setCopyRate(3)
	cluster.waitForCopyRate(4, 3)
}

func TestSpareVotesUntilTheMemberOfAReturnedSiteDoes(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 4)
	allSites := []string{"site0", "site1", "site2", "site3", "site4"}
	cluster.updateState(func(state *topology.State) { state.Sites = allSites[1:] })
	cluster.waitForMembers()
	cluster.nodes[0].stop()
	cluster.updateState(func(state *topology.State) { state.Sites, state.Controls.CopyRate = allSites, 1 })
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(cluster.nodes[1:4], func(node *testNode) bool {
			state, _ := node.member.state.Get()
			return state.latest.Controls.CopyRate == 1 && state.instance.isLeader() &&
				node.member.reconcileMembership(t.Context(), state.instance) == nil
		})
	}, testTimeout, pollInterval)

	cluster.nodes[1].stop()
	cluster.setCopyRate(2)
	cluster.startNode(0)
	cluster.startNode(1)
	cluster.waitForMembers()
}

func TestRemainingMembersRestartWithoutTheMemberOfARemovedSite(t *testing.T) {
	t.Parallel()
	for _, remainingCount := range []int{1, 2} {
		t.Run(fmt.Sprint(remainingCount), func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, remainingCount+1)
			cluster.updateState(func(state *topology.State) {
				state.Sites = slices.DeleteFunc(state.Sites, func(site string) bool { return site == "site0" })
			})
			cluster.waitForMembers()
			cluster.wipeNode(0)
			for stoppedCount := 1; stoppedCount <= remainingCount; stoppedCount++ {
				for _, node := range cluster.nodes[1 : 1+stoppedCount] {
					node.stop()
				}
				for index := range stoppedCount {
					cluster.startNode(1 + index)
				}
				cluster.setCopyRate(int64(stoppedCount))
			}
		})
	}
}

// Both members stop after the removal of site0 is committed, and before its member has left etcd.
func TestMemberOfARemovedSiteResumesWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 2)
	cluster.setCopyRate(1)
	state, _ := cluster.client.Get()
	state.Revision, state.Sites = state.Revision+1, state.Sites[1:]
	for _, node := range cluster.nodes {
		node.stop()
	}
	cluster.client.Advance(state)
	for index, node := range cluster.nodes {
		require.NoError(t, statefile.Save(node.watcher.cachePath, topology.FormatVersion, state))
		cluster.startNode(index)
	}
	cluster.waitForMembers()
	cluster.setCopyRate(2)
}

func TestMemberThatMissedItsRemovalDiscardsItsData(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.nodes[0].stop()
	cluster.updateState(func(state *topology.State) { state.Sites = []string{"site1", "site2", "site3"} })
	cluster.waitForMembers()
	cluster.startNode(0)
	require.Eventually(t, func() bool { return !cluster.nodes[0].member.GetStatus().HasData },
		testTimeout, pollInterval)
	cluster.setCopyRate(1)
}

func TestMemberWithAFullDiskAndAnEqualLogBlocksNoOther(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	callUntilSuccess := func(call func() error) {
		require.Eventually(t, func() bool { return call() == nil }, testTimeout, pollInterval)
	}
	callUntilSuccess(func() error {
		_, err := AcquireLeadershipEndpoint.Call(t.Context(), cluster.client.rpcClient,
			cluster.configuration.Nodes[2], rpc.Empty{})
		return err
	})
	cluster.fullDiskNode = "node0"
	for index := range 2 {
		// A read makes the member's log current.
		callUntilSuccess(func() error {
			_, err := readEndpoint.Call(t.Context(), cluster.client.rpcClient,
				cluster.configuration.Nodes[index], rpc.Empty{})
			return err
		})
		cluster.nodes[index].stop()
		cluster.startNode(index)
	}
	cluster.setCopyRate(1)
	require.Contains(t, cluster.nodes[0].member.GetStatus().LastError, "free space")
}

func TestOneOfTwoMembersRecoversFromACorruptFile(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(t *testing.T, directory string){
		"log": func(t *testing.T, directory string) {
			paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(directory), "*.wal"))
			require.NoError(t, err)
			file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 40)
			require.NoError(t, errors.Join(err, file.Close()))
		},
		"truncated database": func(t *testing.T, directory string) {
			require.NoError(t, os.Truncate(datadir.ToBackendFileName(directory), int64(2*os.Getpagesize()+1)))
		},
		"empty database after a snapshot": func(t *testing.T, directory string) {
			// etcd adds this record after 10,000 entries.
			log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), &walpb.Snapshot{})
			require.NoError(t, err)
			_, _, _, err = log.ReadAll()
			require.NoError(t, err)
			snapshot := &walpb.Snapshot{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{}}
			require.NoError(t, errors.Join(log.SaveSnapshot(snapshot), log.Close()))
			require.NoError(t, os.Truncate(datadir.ToBackendFileName(directory), 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 2)
			require.NoError(t, cluster.nodes[1].watcher.CreateRecord(t.Context(), "key", []byte("value")))
			cluster.setCopyRate(1)
			cluster.nodes[0].stop()
			damageFile(t, cluster.nodes[0].member.directory)
			cluster.startNode(0)
			cluster.waitForMembers()
			records, err := cluster.nodes[0].watcher.ListRecords(t.Context(), "", "", 0)
			require.NoError(t, err)
			require.Len(t, records, 1)
		})
	}
}

func TestRemovedMemberStaysWhileTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.nodes[2].stop()
	cluster.updateState(func(state *topology.State) { state.Sites = []string{"site0", "site2", "site3"} })
	require.Never(t, func() bool { return len(cluster.nodes[0].member.GetStatus().Voters) < 3 },
		10*maintenanceInterval, pollInterval)
	cluster.setCopyRate(4)
	cluster.startNode(2)
	cluster.waitForMembers()
	require.EqualValues(t, 4, cluster.readCopyRate())
}
