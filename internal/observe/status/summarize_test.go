package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/cli/layout"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/hasher"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// fixture holds the reports of a healthy two-site cluster, for a test to modify.
type fixture struct {
	config    *config.Config
	state     topology.State
	hasQuorum bool
	nodes     map[string]*Node
}

func newFixture(t *testing.T, shardCount int) *fixture {
	options := layout.Options{Durability: config.DurabilitySynchronousStandby}
	for index := range shardCount {
		options.Sources = append(options.Sources, fmt.Sprintf("postgres://source/shard%d", index))
		options.Targets = append(options.Targets, fmt.Sprintf("postgres://target/shard%d", index))
	}
	configuration, err := layout.NewConfig(options, func() (int, error) { return 1, nil })
	require.NoError(t, err)
	f := &fixture{
		config: configuration, state: topology.NewInitialState(configuration), hasQuorum: true,
		nodes: map[string]*Node{},
	}
	f.state.Phase, f.state.Revision = topology.PhaseRunning, 2

	now := time.Now()
	for _, node := range configuration.SelectNodes(config.RoleAgent, "", "") {
		agent, log := &AgentReport{}, &changelog.Status{}
		agent.Hasher.IsComplete, agent.Cutover.HasSynchronousStandby = true, true
		agent.Replica = replica.Status{State: control.StateStreaming, AppliedPosition: 900, CommitTime: now}
		agent.Cutover.Fence.Mode = fence.ModeReplica
		if node.Site == "onprem" {
			agent.Replica = replica.Status{State: control.StatePrimary}
			agent.Cutover.Fence = fence.State{Mode: fence.ModeOpen, Epoch: 1}
			agent.Verify = verify.Status{Verdict: verdict.Match, VerifiedPosition: 850, Copies: []verify.CopyStatus{
				{Site: "onprem", Verdict: verdict.Match, ScrubbedAt: now},
				{Site: "cloud-a", Verdict: verdict.Match, ScrubbedAt: now},
			}}
			log = &changelog.Status{
				Role: changelog.RoleLeader, Head: changelog.Head{Generation: 1, Position: 900, CommitTime: now},
			}
		}
		f.nodes[node.Name] = &Node{
			Name: node.Name, Site: node.Site, Shard: node.Shard, Report: Report{Agent: agent, LogStore: log},
		}
	}
	return f
}

func (f *fixture) summarize() *Cluster {
	var nodes []Node
	for _, node := range f.nodes {
		nodes = append(nodes, *node)
	}
	return Summarize(f.config, f.state, f.hasQuorum, nodes, time.Now())
}

func (f *fixture) getReplica() *AgentReport    { return f.nodes["cloud-a-0"].Agent }
func (f *fixture) getVerifier() *verify.Status { return &f.nodes["onprem-0"].Agent.Verify }

// delayReplica makes the call to the replica time out while the verifier still receives its checkpoints.
func (f *fixture) delayReplica(lag time.Duration) {
	node, verification := f.nodes["cloud-a-0"], &f.getVerifier().Copies[1]
	node.Report, node.Error, node.HasTimedOut = Report{}, "timeout", true
	verification.IsConnected, verification.IsIndexComplete, verification.Position, verification.Lag =
		true, true, 850, lag
}

func TestHealthyClusterIsReady(t *testing.T) {
	cluster := newFixture(t, 2).summarize()
	require.Empty(t, cluster.Blockers)
	require.True(t, cluster.CutoverReady)
	require.Equal(t, []string{"cloud-a"}, cluster.ListCutoverTargets())
}

func TestEachConditionYieldsOneBlocker(t *testing.T) {
	for expectedBlocker, modify := range map[string]func(*fixture){
		"no quorum":                    func(f *fixture) { f.hasQuorum = false },
		"reach each other":             func(f *fixture) { f.hasQuorum = false },
		"run lagproof start":           func(f *fixture) { f.state.Phase = topology.PhaseIdle },
		"run lagproof resume":          func(f *fixture) { f.state.Controls.IsPaused = true },
		"no log store is capturing":    func(f *fixture) { f.nodes["onprem-0"].LogStore.Role = changelog.RoleMirror },
		"at cloud-a: unreachable":      func(f *fixture) { f.nodes["cloud-a-0"].Agent = nil },
		"restore the link between":     func(f *fixture) { f.getVerifier().Copies[1].IsUnreachable = true },
		"cannot connect to PostgreSQL": func(f *fixture) { f.getReplica().Cutover.IsDatabaseDown = true },
		"check the link to that site":  func(f *fixture) { f.delayReplica(0) },
		"at cloud-a: diverged":         func(f *fixture) { f.getVerifier().Copies[1].Verdict = verdict.Mismatch },
		"scrub.max_age":                func(f *fixture) { f.getVerifier().Copies[1].ScrubbedAt = time.Unix(1, 0) },
		"no checkpoint has matched":    func(f *fixture) { f.getVerifier().VerifiedAge = time.Minute },
		"the initial copy is running":  func(f *fixture) { f.getReplica().Replica.State = control.StateCopying },
		"missed part of the log": func(f *fixture) {
			f.getReplica().Replica.State = control.StateResyncRequired
		},
		"digest index is incomplete": func(f *fixture) { f.getReplica().Hasher.IsComplete = false },
		"not comparable: table t": func(f *fixture) {
			f.getReplica().Hasher = hasher.Status{PendingReason: "table t: unpublished"}
		},
		"unreadable pages": func(f *fixture) { f.getReplica().Scrub.UnreadablePageCount = 1 },
		"at cloud-a: index i is missing": func(f *fixture) {
			f.getReplica().Schema.TargetBlockers = []string{"index i is missing"}
		},
		"no synchronous standby": func(f *fixture) { f.getReplica().Cutover.HasSynchronousStandby = false },
	} {
		t.Run(expectedBlocker, func(t *testing.T) {
			f := newFixture(t, 2)
			modify(f)
			cluster := f.summarize()
			require.False(t, cluster.CutoverReady)
			require.Len(t, cluster.Blockers, 1)
			require.Contains(t, cluster.Blockers[0], expectedBlocker)
		})
	}
}

func TestLagIsNotDivergence(t *testing.T) {
	f := newFixture(t, 1)
	applier := &f.getReplica().Replica
	applier.AppliedPosition, applier.CommitTime = 850, applier.CommitTime.Add(-30*time.Second)
	cluster := f.summarize()
	shardCopy := cluster.Shards[0].Copies[1]
	require.Equal(t, []any{StateStreaming, verdict.Match, uint64(50), 30.0}, []any{
		shardCopy.State, shardCopy.Verdict, shardCopy.LagChanges, shardCopy.LagSeconds,
	})
	require.Contains(t, cluster.Blockers[0], "behind the primary")
}

func TestReplicaBehindASlowLinkIsUnreachableOnlyOnceItsStreamIsSilent(t *testing.T) {
	f := newFixture(t, 1)
	f.nodes["cloud-a-gateway"] = &Node{Name: "cloud-a-gateway", Site: "cloud-a", Error: "timeout", HasTimedOut: true}
	f.delayReplica(30 * time.Second)
	cluster := f.summarize()
	shardCopy := cluster.Shards[0].Copies[1]
	require.Equal(t, []any{StateStreaming, true, uint64(50), 30.0}, []any{
		shardCopy.State, shardCopy.IsBehind, shardCopy.LagChanges, shardCopy.LagSeconds,
	})
	require.Empty(t, cluster.Warnings)

	f.getVerifier().Copies[1].IsConnected = false
	cluster = f.summarize()
	require.Equal(t, StateUnreachable, cluster.Shards[0].Copies[1].State)
	require.Equal(t, []string{"timeout"}, cluster.Warnings)
}

func TestTextShowsGatewayAndRepairProblems(t *testing.T) {
	f := newFixture(t, 1)
	served := gateway.ShardStatus{Name: "shard0", Site: "onprem", UnmovableCount: 2, LastError: "the timeline is old"}
	served.UnmovableSessions = []gateway.UnmovableSession{
		{Role: "billing", MoveBlockers: []string{"temporary objects"}},
	}
	f.nodes["onprem-gateway"] = &Node{
		Name: "onprem-gateway", Report: Report{Gateway: &gateway.Status{Shards: []gateway.ShardStatus{served}}},
	}
	f.nodes["onprem-0"].Agent.Repair.LastError = "repair cloud-a: lock timeout"
	require.Equal(t, []string{"shard0 at onprem: gateway onprem-gateway: the timeline is old"}, f.summarize().Warnings)

	f.getVerifier().Copies[1].DifferingRowCount = 1
	var text strings.Builder
	f.summarize().WriteText(&text, false)
	require.Contains(t, text.String(), "repair cloud-a: lock timeout")
	require.Contains(t, text.String(), `the session of role "billing"`)
	require.Contains(t, text.String(), "1 further sessions of shard0")
}

func TestInconsistentCopyHasNeitherPositionNorMatch(t *testing.T) {
	f := newFixture(t, 1)
	f.getReplica().Replica.State = control.StateResyncRequired
	shard := f.summarize().Shards[0]
	require.Nil(t, shard.Copies[1].Position)
	require.Equal(t, verdict.Pending, shard.Verdict)
}

func TestTextOf64ShardsFitsOneScreenAndShowsTheDivergedShard(t *testing.T) {
	f := newFixture(t, 64)
	for index := range 60 {
		f.nodes[fmt.Sprintf("cloud-a-%d",
			index)].Agent.Replica = replica.Status{State: control.StateCopying, Copy: &backfill.Progress{
			Phase: backfill.PhaseRows, CopiedBytes: 1 << 28, TotalBytes: 1 << 30,
			RemainingSeconds: int64(10 * (index + 1)),
		}}
	}
	f.nodes["onprem-1"].Agent.PacingRate, f.nodes["onprem-2"].Agent.PacingRate = 32<<20, 16<<20
	verifier := &f.nodes["onprem-63"].Agent.Verify
	verifier.Verdict, verifier.Copies[1].Verdict = verdict.Mismatch, verdict.Mismatch

	var text strings.Builder
	f.summarize().WriteText(&text, false)
	require.LessOrEqual(t, strings.Count(text.String(), "\n"), 24)
	require.Contains(t, text.String(), "shard0 and 59 more shards at cloud-a: the initial copy is running")
	require.Contains(t, text.String(), "copying rows, 25% of 60 GiB, ETA 10m")
	require.Contains(t, text.String(), "limits reads of shard2 at onprem to 16 MiB/s")
	require.Contains(t, text.String(), "LEFT\nshard63\tMISMATCH")
}
