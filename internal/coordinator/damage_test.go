package coordinator

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	etcdversion "go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

func TestMemberWithADamagedDatabaseIsReplacedByTheOthers(t *testing.T) {
	t.Parallel()
	replaceText := func(text, damagedText string) func([]byte) []byte {
		return func(content []byte) []byte { return bytes.ReplaceAll(content, []byte(text), []byte(damagedText)) }
	}
	for name, damageContent := range map[string]func([]byte) []byte{
		"topology": replaceText(`"primary_site":"site0"`, `"primary_site":"site2"`),
		"record":   replaceText("amount 100", "amount 900"),
		"root page": func(content []byte) []byte {
			// Each of the two header pages has the number of a root page at byte 32.
			pageSize := os.Getpagesize()
			for _, headerOffset := range []int{0, pageSize} {
				clear(content[int(binary.NativeEndian.Uint64(content[headerOffset+32:]))*pageSize:][:pageSize])
			}
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 2)
			require.NoError(t, cluster.client.CreateRecord(t.Context(), "key", []byte("amount 100")))
			cluster.setCopyRate(1)
			cluster.waitForCopyRate(0, 1)
			cluster.nodes[0].stop()
			path := datadir.ToBackendFileName(cluster.nodes[0].member.directory)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			damagedContent := damageContent(bytes.Clone(content))
			require.NotEqual(t, content, damagedContent)
			require.NoError(t, os.WriteFile(path, damagedContent, 0o600))
			cluster.startNode(0)
			cluster.waitForMembers()

			client, damagedNode := cluster.client.rpcClient, cluster.configuration.Nodes[0]
			require.EventuallyWithT(t, func(collector *assert.CollectT) {
				state, err := readEndpoint.Call(t.Context(), client, damagedNode, rpc.Empty{})
				assert.NoError(collector, err)
				assert.Equal(collector, "site0", state.PrimarySite)
				records, err := listRecordsEndpoint.Call(t.Context(), client, damagedNode, listRequest{})
				assert.NoError(collector, err)
				assert.Equal(collector, []topology.Record{{Key: "key", Value: []byte("amount 100")}}, records)
			}, testTimeout, pollInterval)
		})
	}
}

func TestOnlyMemberWaitsForEachCopyThatCanBeAPrimary(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	restoreOldDisk := cluster.saveDisk(0)
	cluster.setCopyRate(9)
	cluster.waitForCachedCopyRate(1, 9)
	restartWithoutCopy := func() {
		cluster.startNode(0)
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.Contains(collector, cluster.nodes[0].member.GetStatus().LastError, "site1 --force-quorum")
		}, testTimeout, pollInterval)
		require.False(t, cluster.nodes[0].member.GetStatus().HasLeader)
	}
	cluster.nodes[1].stop()
	restoreOldDisk()
	cluster.copyConfiguration().Nodes[1].Roles = []config.Role{config.RoleAgent, config.RoleLogStore}
	restartWithoutCopy()
	cluster.startNode(1)
	require.EqualValues(t, 9, cluster.readCopyRate())

	cluster.nodes[1].stop()
	cluster.nodes[0].stop()
	restartWithoutCopy()
	_, err := AssumeSiteLostEndpoint.Call(t.Context(), cluster.client.rpcClient, cluster.configuration.Nodes[0], "site1")
	require.NoError(t, err)
	require.EqualValues(t, 9, cluster.readCopyRate())
}

func TestLaterEpochReplacesMoreRevisionsOfAnOldDisk(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	restoreOldDisk := cluster.saveDisk(0)
	cluster.updateState(func(state *topology.State) {
		state.Epoch, state.PrimarySite, state.Controls.CopyRate = 2, "site1", 9
	})
	cluster.waitForCachedCopyRate(1, 9)
	cluster.nodes[1].stop()
	restoreOldDisk()
	cluster.startNode(0)
	cluster.client = NewClient(cluster.configuration, cluster.client.rpcClient)
	for rate := range int64(3) {
		cluster.setCopyRate(rate)
	}
	cluster.startNode(1)
	cluster.waitForCopyRate(0, 9)
	cluster.setCopyRate(10)
	cluster.waitForCopyRate(1, 10)
	state, _ := cluster.nodes[1].watcher.Get()
	require.Equal(t, "site1", state.PrimarySite)
}

func TestMemberKeepsItsDataIfOnlyAPeerClaimsItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 2)
	member, peerEnvironment := cluster.nodes[0].member, cluster.nodes[1].member.environment
	first, _ := member.state.Get()
	cluster.nodes[1].stop()
	servePeerStatus(t, peerEnvironment, http.StatusForbidden)
	require.Eventually(t, func() bool {
		state, _ := member.state.Get()
		return state.instance != first.instance
	}, testTimeout, pollInterval)
	require.True(t, member.GetStatus().HasData)
	require.FileExists(t, datadir.ToBackendFileName(member.directory))
}

func TestAuditLogNamesTheLossOfItsEntries(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.updateState(func(state *topology.State) { state.RunID, state.Controls.CopyRate = "current", 1 })
	cluster.waitForCopyRate(1, 1)
	listEntriesAfterStart := func() []audit.Entry {
		cluster.startNode(0)
		require.EqualValues(t, 1, cluster.readCopyRate())
		entries, err := audit.ListEntries(t.Context(), cluster.client)
		require.NoError(t, err)
		return entries
	}
	cluster.nodes[0].stop()
	require.Empty(t, listEntriesAfterStart())
	cluster.wipeNode(0)
	entries := listEntriesAfterStart()
	require.Len(t, entries, 1)
	require.Equal(t, "audit_entries_lost", entries[0].Action)
}

// servePeerStatus answers each request to the etcd peer address of a stopped member with statusCode.
func servePeerStatus(t *testing.T, environment *host.Environment, statusCode int) {
	listener := tls.NewListener(hosttest.Listen(t, environment.Node.EtcdPeerAddress), environment.Identity.NewServerTLS())
	hosttest.Start(t, func(ctx context.Context) error {
		return rpc.ServeHTTP(ctx, listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("X-Server-Version", etcdversion.Version)
			response.WriteHeader(statusCode)
		}))
	})
}

func TestOnlyMemberStaysAfterAPromotionRemovesItsSite(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.updateState(func(state *topology.State) {
		state.Sites, state.LostSites, state.Controls.CopyRate = []string{"site1"}, []string{"site0"}, 1
	})
	cluster.waitForCachedCopyRate(0, 1)
	cluster.waitForCopyRate(1, 1)
	cluster.nodes[0].stop()
	cluster.startNode(0)
	cluster.setCopyRate(2)
	cluster.waitForCopyRate(1, 2)
}
