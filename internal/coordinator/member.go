package coordinator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// requestTimeout bounds one request, which may span an election.
	requestTimeout = 4 * time.Second
	// peerStatusTimeout bounds the wait for the status of an unreachable peer.
	peerStatusTimeout = 2 * time.Second
	// catchUpTimeout is how long a member that starts without a running quorum waits for a silent node.
	// The only member waits longer, because no other member has its log.
	catchUpTimeout, onlyMemberCatchUpTimeout = 2 * requestTimeout, 30 * time.Second
	// joinTimeout is how long a member without data may run without a quorum.
	joinTimeout = 10 * time.Second
	// maintenanceInterval is the period of the membership check, which needs no I/O when nothing is due.
	maintenanceInterval = 200 * time.Millisecond
)

var errPeerRevoked = errors.New("the certificate of a coordinator was revoked")

// Status describes one member.
type Status struct {
	// IsRunning is also true while the member is about to resume from its disk.
	IsRunning bool `json:"is_running"`
	// HasData is true once the member has been a voter with its current data directory.
	HasData   bool `json:"has_data"`
	HasLeader bool `json:"has_leader"`
	IsLeader  bool `json:"is_leader"`
	// LacksSpace is true while the member waits for free disk space.
	LacksSpace bool `json:"lacks_space,omitempty"`
	// LogEnd is the end of the raft log on disk, as of the latest start.
	LogEnd raftLogEnd `json:"log_end"`
	// Voters lists the voting members that this member knows.
	Voters    []string `json:"voters,omitempty"`
	LastError string   `json:"last_error,omitempty"`
}

// memberState is what request handlers share with the running instance.
type memberState struct {
	instance *instance
	// latest has revision zero until instance has read through a quorum; it answers nothing before.
	latest     topology.State
	hasData    bool
	lacksSpace bool
	isResuming bool
	logEnd     raftLogEnd
	isCorrupt  bool
	lastError  string
	// lostSites lists what AssumeSiteLostEndpoint was told since this member last had a leader.
	lostSites []string
}

// Member is the service of a coordinator node. It runs etcd while SelectMembers includes the node.
type Member struct {
	environment     *host.Environment
	directory       string
	recoverTopology RecoverFunc
	// minFreeBytes is the constant, except in tests.
	minFreeBytes uint64
	state        host.Watched[memberState]
}

// NewMember registers the member's endpoints. It needs environment.Topology.
func NewMember(environment *host.Environment, recoverTopology RecoverFunc) (*Member, error) {
	directory, err := environment.CreateDirectory("etcd")
	if err != nil {
		return nil, err
	}
	member := &Member{
		environment: environment, directory: directory, recoverTopology: recoverTopology, minFreeBytes: minFreeBytes,
	}
	member.inspectDisk()
	member.registerEndpoints()
	return member, environment.Metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_coordinator_quorum_lost",
		Help: "1 if this node should be an etcd member and knows no leader.",
	}, func() float64 {
		if known, _ := environment.Topology.Get(); member.isSelected(known) && !member.GetStatus().HasLeader {
			return 1
		}
		return 0
	}))
}

// GetStatus returns the member's status.
func (m *Member) GetStatus() Status {
	state, _ := m.state.Get()
	status := Status{
		IsRunning: state.isResuming, HasData: state.hasData, LacksSpace: state.lacksSpace, LogEnd: state.logEnd,
		LastError: state.lastError,
	}
	if running := state.instance; running != nil {
		status.IsRunning, status.HasLeader, status.IsLeader, status.Voters =
			true, running.hasLeader(), running.isLeader(), running.listVoters()
	}
	return status
}

// Run keeps etcd running until ctx ends.
func (m *Member) Run(ctx context.Context) error {
	host.RunWithRetry(ctx, m.environment.Logger, "run the coordinator member", func(ctx context.Context) error {
		err := m.runInstance(ctx)
		if err != nil {
			m.state.Update(func(state *memberState) { state.lastError = err.Error() })
		}
		return err
	})
	return nil
}

func (m *Member) isSelected(state topology.State) bool {
	return isMember(m.environment.Config, state, m.environment.Node.Name)
}

// getVoterFilePath returns the empty file whose existence is Status.HasData.
func (m *Member) getVoterFilePath() string {
	return filepath.Join(m.directory, "voter")
}

func (m *Member) runInstance(ctx context.Context) error {
	defer m.inspectDisk()
	running, err := m.startWhenSafe(ctx)
	for running != nil {
		err = m.superviseInstance(ctx, running)
		if !errors.Is(err, errPeerRevoked) || !m.GetStatus().HasData {
			break
		}
		// The disk is known to be current, so the restart needs no survey, which the revoked peer could not answer.
		m.environment.Logger.Info("restarting etcd", "reason", err)
		m.state.Update(func(state *memberState) {
			state.instance, state.latest, state.isResuming = nil, topology.State{}, true
		})
		known, _ := m.environment.Topology.Get()
		initialCluster := formatInitialCluster(SelectStateMembers(m.environment.Config, known))
		running, err = startInstance(m.environment, m.directory, startFromDisk, initialCluster)
	}
	return err
}

// superviseInstance runs the background tasks of running, and closes it when a restart is due.
func (m *Member) superviseInstance(ctx context.Context, running *instance) error {
	m.state.Update(func(state *memberState) { state.instance, state.lastError = running, "" })
	defer running.close()

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for operation, run := range map[string]func(context.Context) error{
		"serve etcd peers": func(ctx context.Context) error {
			return running.servePeers(ctx, m.environment)
		},
		"read the topology from etcd": func(ctx context.Context) error { return m.publishStates(ctx, running) },
		"update the etcd membership": func(ctx context.Context) error {
			return errors.Join(m.reconcileMembership(ctx, running), host.Sleep(ctx, maintenanceInterval))
		},
	} {
		group.Go(func() { host.RunWithRetry(ctx, m.environment.Logger, operation, run) })
	}
	return m.waitUntilRestartIsDue(ctx, running)
}

// publishStates makes the member answer requests once it is a voter that has reached a quorum.
func (m *Member) publishStates(ctx context.Context, running *instance) error {
	if err := pollUntil(ctx, running.hasLeader); err != nil {
		return err
	}
	known, _ := m.environment.Topology.Get()
	if err := running.advanceState(ctx, known); err != nil {
		return err
	}
	// Until it has applied the log, as the read above made it do, a learner lists itself as a voter.
	if err := pollUntil(ctx, running.isVoter); err != nil {
		return err
	}
	if err := statefile.WriteAtomically(m.getVoterFilePath(), nil); err != nil {
		return err
	}
	return running.watchState(ctx, func(latest topology.State) {
		m.state.Update(func(state *memberState) { state.latest, state.hasData = latest, true })
	})
}

func pollUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if err := host.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilRestartIsDue returns when running has stopped, trusts a revoked peer or can no longer reach a quorum.
func (m *Member) waitUntilRestartIsDue(ctx context.Context, running *instance) error {
	for lastLeaderTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-running.server.StopNotify():
			// One peer's answer stops etcd, so startWhenSafe discards the data only once a quorum confirms the removal.
			m.environment.Logger.Info("etcd stopped; asking the other members whether this node is still one of them")
			return nil
		case <-time.After(time.Second):
		}
		if running.isPeerListOutdated(m.environment) {
			return errPeerRevoked
		}
		hasData := m.GetStatus().HasData
		if hasData && running.hasLeader() {
			m.state.Update(func(state *memberState) { state.lostSites = nil })
			continue
		}
		// A learner never notices that its leader is gone, so it asks the voters.
		switch summary, _ := m.pollPeers(ctx); {
		case hasData && summary.isEveryPeerEmpty():
			return errors.New("every other etcd member has lost its data")
		case summary.withLeaderCount > 0:
			lastLeaderTime = time.Now()
		case !hasData && time.Since(lastLeaderTime) > joinTimeout:
			return fmt.Errorf("a new etcd member found no leader within %s", joinTimeout)
		}
	}
}
