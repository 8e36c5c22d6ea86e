package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

// minFreeBytes covers the two WAL segments that etcd preallocates, and its database.
const minFreeBytes = 160 << 20

// raftLogEnd identifies the last entry of a raft log.
type raftLogEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// compare orders logs as a raft election does.
func (e raftLogEnd) compare(other raftLogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

func readLogEnd(directory string) (raftLogEnd, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	if err != nil || len(snapshots) == 0 {
		return raftLogEnd{}, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(directory), snapshot)
	if err != nil {
		return raftLogEnd{}, err
	}
	defer func() { _ = log.Close() }()
	_, _, entries, err := log.ReadAll()
	if err != nil || len(entries) == 0 {
		return raftLogEnd{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, err
	}
	return raftLogEnd{Term: entries[len(entries)-1].GetTerm(), Index: entries[len(entries)-1].GetIndex()}, nil
}

// inspectDisk sets the state of a member whose etcd is stopped. An unreadable log, or one with a corrupt database,
// ranks below every other.
func (m *Member) inspectDisk() {
	_, err := os.Stat(m.getVoterFilePath())
	hasData := err == nil
	logEnd, err := readLogEnd(m.directory)
	if databaseErr := checkDatabase(m.directory); errors.Is(databaseErr, errDatabaseCorrupt) {
		logEnd, err = raftLogEnd{}, databaseErr
	}
	if hasData && err != nil {
		m.environment.Logger.Warn("the etcd data is unreadable", "error", err)
	}
	_, isIOError := errors.AsType[*fs.PathError](err)
	m.state.Update(func(state *memberState) {
		*state = memberState{
			hasData: hasData, logEnd: logEnd, isCorrupt: err != nil && !isIOError, lostSites: state.lostSites,
		}
	})
}

// startWhenSafe polls the peers until chooseStartMode permits a start. A member announces that it
// will resume and then surveys again, so that of two members that start together, one sees the other.
// It returns no instance after it has discarded the member's data.
func (m *Member) startWhenSafe(ctx context.Context) (*instance, error) {
	for {
		status := m.GetStatus()
		// A member of a removed site that still has data may still be a voter, and the quorum may need it.
		known, err := topology.WaitUntil(ctx, m.environment.Topology, func(state topology.State) bool {
			return status.HasData || m.isSelected(state)
		})
		if err != nil {
			return nil, err
		}
		summary, nodeWithLeader := m.pollPeers(ctx)
		mode := chooseStartMode(status.HasData, summary)
		if state, _ := m.state.Get(); mode == startFromDisk && state.isCorrupt && summary.runningVoterCount > 0 {
			m.environment.Logger.Warn("discarding the corrupt etcd data, because another member has its own")
			return nil, m.discardData()
		}
		if err = checkFreeSpace(m.directory, m.minFreeBytes); err != nil {
			mode = startLater
		}
		m.state.Update(func(state *memberState) {
			state.isResuming, state.lacksSpace = mode == startFromDisk, err != nil
		})
		initialCluster := formatInitialCluster(SelectStateMembers(m.environment.Config, known))
		switch {
		case err != nil:
		case mode == startFromDisk && !status.IsRunning:
			continue
		case mode == startLater && !summary.isComplete():
			err = fmt.Errorf("waiting to catch up: %d of %d other members are reachable; "+
				"if a member's site is permanently lost, "+
				"run lagproof region remove SITE --force-quorum", summary.reachableCount, summary.peerCount)
		case mode == startLater:
			err = fmt.Errorf("waiting for a quorum: %d of %d other members are reachable",
				summary.reachableCount, summary.peerCount)
		case mode == startAsLearner:
			initialCluster, err = joinEndpoint.Call(ctx, m.environment.Client, nodeWithLeader, m.environment.Node.Name)
			if rpc.GetCode(err) == rpc.CodeRefused && status.HasData {
				m.environment.Logger.Info("the other members have a quorum, and this node is no longer one of them")
				return nil, m.discardData()
			}
		}
		if err == nil {
			err = m.prepareStart(ctx, mode, summary, known)
		}
		if err == nil {
			m.environment.Logger.Info("starting etcd", "mode", mode)
			return startInstance(m.environment, m.directory, mode, initialCluster)
		}
		m.state.Update(func(state *memberState) { state.lastError = err.Error() })
		if err := host.Sleep(ctx, maintenanceInterval); err != nil {
			return nil, err
		}
	}
}

// prepareStart brings the disk and the known topology into the state that mode needs.
func (m *Member) prepareStart(ctx context.Context, mode startMode, summary peerSummary, known topology.State) error {
	if mode == startAsLearner {
		return m.discardData()
	}
	if reliesOnOneDisk(mode, summary, known) {
		if err := m.checkCopiesAnswer(ctx); err != nil {
			return err
		}
	}
	if mode == startNewCluster {
		if err := m.discardData(); err != nil {
			return err
		}
	}
	m.catchUpWithNodes(ctx, summary)
	return nil
}

// catchUpWithNodes precedes a start without a running quorum, when other nodes may know a later state than any member's
// disk.
func (m *Member) catchUpWithNodes(ctx context.Context, summary peerSummary) {
	timeout := catchUpTimeout
	if summary.peerCount == 0 {
		timeout = onlyMemberCatchUpTimeout
	}
	host.CatchUpTopology(ctx, m.environment.Topology, m.environment.Client, m.environment.Config.Nodes, timeout)
}

// checkFreeSpace prevents a start that would end in a panic of etcd, and so of the whole node.
func checkFreeSpace(directory string, minFreeBytes uint64) error {
	freeBytes, err := statefile.ReadFreeBytes(directory)
	if err == nil && freeBytes < minFreeBytes {
		return fmt.Errorf("%s has %d MiB of free space; etcd needs %d MiB", directory, freeBytes>>20, minFreeBytes>>20)
	}
	return err
}

// pollPeers also asks the nodes that are not selected: the known state may be stale, and a
// removed site's member keeps running for as long as the quorum needs it. An unreachable member of
// a lost site counts as an empty one.
func (m *Member) pollPeers(ctx context.Context) (summary peerSummary, nodeWithLeader config.Node) {
	known, _ := m.environment.Topology.Get()
	state, _ := m.state.Get()
	summary.isUnneeded = !m.isSelected(known)
	ownName, ownLogEnd := m.environment.Node.Name, state.logEnd
	nodes := slices.DeleteFunc(m.environment.Config.SelectNodes(config.RoleCoordinator, "", ""),
		func(node config.Node) bool { return node.Name == ownName })
	for _, result := range m.collectStatuses(ctx, nodes) {
		status := result.Response
		if !status.IsRunning && !isMember(m.environment.Config, known, result.Node.Name) {
			continue
		}
		summary.peerCount++
		countIf(&summary.reachableCount, result.Err == nil || slices.Contains(state.lostSites, result.Node.Site))
		countIf(&summary.runningCount, status.IsRunning)
		countIf(&summary.runningVoterCount, status.IsRunning && status.HasData)
		summary.voterCount = max(summary.voterCount, len(status.Voters))
		summary.isUnneeded = summary.isUnneeded && !slices.Contains(status.Voters, ownName)
		countIf(&summary.withDataCount, status.HasData)
		countIf(&summary.formingCount, status.HasLeader && !status.HasData)
		logOrder, winsTie := status.LogEnd.compare(ownLogEnd), result.Node.Name < ownName && !status.LacksSpace
		countIf(&summary.precedingCount,
			status.HasData && !status.IsRunning && (logOrder > 0 || logOrder == 0 && winsTie))
		if status.HasLeader && status.HasData {
			summary.withLeaderCount++
			nodeWithLeader = result.Node
		}
	}
	return summary, nodeWithLeader
}

func (m *Member) collectStatuses(ctx context.Context, nodes []config.Node) []rpc.Result[Status] {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	return StatusEndpoint.CallAll(ctx, m.environment.Client, nodes, rpc.Empty{})
}

func countIf(count *int, condition bool) {
	if condition {
		*count++
	}
}

// discardData durably removes the voter file first, so that a partly deleted directory is never resumed.
func (m *Member) discardData() error {
	m.state.Update(func(state *memberState) { state.hasData = false })
	if err := errors.Join(os.RemoveAll(m.getVoterFilePath()), statefile.SyncDirectory(m.directory)); err != nil {
		return err
	}
	return os.RemoveAll(datadir.ToMemberDir(m.directory))
}
