package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// resyncEvidence holds what the primary's WAL shows of the writes that one replica has missed.
type resyncEvidence struct {
	mutex sync.Mutex
	start replica.ResyncStart
	// writes has the commits from start to scannedLSN whose WAL was available. It is nil before the first scan.
	writes     walscan.TableWrites
	scannedLSN change.LSN
	// isComplete is true if that WAL included the commit of start.
	isComplete bool
	// truncatedOIDs lists the tables that those commits truncated.
	truncatedOIDs map[uint32]bool
	// netRowCounts has, by file node, the inserts minus the deletes of exactly the commits after start.
	netRowCounts map[uint32]int64
	// laterCommits are the commits that lastSnapshot, which precedes the last scan, does not contain.
	lastSnapshot snapshot.Snapshot
	laterCommits []walscan.Commit
}

// tableEvidence is the part of a resyncEvidence that concerns one table.
type tableEvidence struct {
	walscan.Writes
	// hasWrites is false if Writes is the zero value.
	hasWrites, isTruncated, isComplete bool
	// removedKeys is nil if the keys of the table cannot be decoded.
	removedKeys map[string]bool
	// startRowCount is set instead: the stored rows, less what the WAL has added since the start. It is -1 if damage
	// prevents the count.
	startRowCount int64
}

// readResyncStart takes lastMatch for the start if the replica has recorded none.
func (s *Service) readResyncStart(
	ctx context.Context, agent config.Node, lastMatch change.Position,
) (replica.ResyncStart, error) {
	start, err := replica.ResyncStartEndpoint.Call(ctx, s.env.Client, agent, rpc.Empty{})
	if err != nil && rpc.GetCode(err) != rpc.CodeUnsupported {
		return start, markNetworkFailure(err)
	}
	if start.Position == 0 && !start.IsSuperseded && !start.IsFirst {
		start.Position = lastMatch
	}
	return start, nil
}

// hasTrackedWritesSince reports whether the primary's index of table has followed every write since start. It has then
// marked each row that no write explains. A replica that never was consistent, or was superseded, cannot contradict it.
func hasTrackedWritesSince(table digestindex.Table, start replica.ResyncStart) bool {
	return table.BuildPosition <= start.Position || start.Position == 0
}

// collectEvidenceEarly reads the WAL as soon as the replica at site begins a resync that will need it, because
// the server may have removed it by the time the primary's index is built.
func (s *Service) collectEvidenceEarly(ctx context.Context, verifier *verify.Verifier, site string) error {
	evidence := &s.targets[site].evidence
	state, err := verifier.WaitForResyncState(ctx, site, true)
	if err != nil {
		return err
	}
	agent, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
	start, err := s.readResyncStart(ctx, agent, state.MatchPosition)
	if err != nil {
		return err
	}
	index, err := s.hasher.WaitForIndex(ctx)
	if err != nil {
		return err
	}
	tables, hasCurrentCatalog := index.GetTables()
	if !hasCurrentCatalog {
		return host.Sleep(ctx, minPassDelay)
	}
	if slices.ContainsFunc(tables, func(table digestindex.Table) bool { return !hasTrackedWritesSince(table, start) }) {
		if _, err := s.readEvidence(ctx, evidence, start, nil); err != nil {
			return err
		}
	}
	defer evidence.discard()
	_, err = verifier.WaitForResyncState(ctx, site, false)
	return err
}

func (e *resyncEvidence) discard() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.writes, e.truncatedOIDs, e.netRowCounts, e.laterCommits = nil, nil, nil, nil
}

// readEvidence extends evidence to the present and describes table, unless that is nil.
func (s *Service) readEvidence(
	ctx context.Context, evidence *resyncEvidence, start replica.ResyncStart, table *digestindex.Table,
) (tableEvidence, error) {
	evidence.mutex.Lock()
	defer evidence.mutex.Unlock()
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return tableEvidence{}, err
	}
	defer postgres.Close(conn)
	var rowCount int64
	isCounted := table != nil && !walscan.CanDecodeKeys(table.Catalog)
	if isCounted {
		rowCount, evidence.lastSnapshot, err = snapshot.CountRows(ctx, conn, table.Catalog)
		isCounted = !isCausedByDamage(err)
	}
	if !isCounted {
		evidence.lastSnapshot, err = snapshot.ReadCurrent(ctx, conn)
	} else if err == nil {
		// The marker flushes the asynchronous commits that the count includes.
		err = control.EmitMarker(ctx, conn, control.NewMarker(change.MarkerCheckpoint, nil))
	}
	if err == nil {
		err = s.extendEvidence(ctx, evidence, start)
	}
	if err != nil || table == nil {
		return tableEvidence{}, err
	}
	// VACUUM FULL gives the table a new file without logging a write of any row.
	fileNodes := table.ListFileNodes()
	described := evidence.describeTable(table.Catalog, fileNodes)
	if isCounted {
		described.startRowCount = rowCount - evidence.countVisibleNetRows(fileNodes)
	}
	return described, nil
}

// extendEvidence adds the WAL up to the present.
func (s *Service) extendEvidence(ctx context.Context, evidence *resyncEvidence, start replica.ResyncStart) error {
	if evidence.writes == nil || evidence.start.Position != start.Position {
		evidence.start, evidence.scannedLSN, evidence.isComplete = start, 0, false
		evidence.writes, evidence.truncatedOIDs = walscan.TableWrites{}, map[uint32]bool{}
		evidence.netRowCounts, evidence.laterCommits = map[uint32]int64{}, nil
	}
	isVisible := func(commit walscan.Commit) bool { return evidence.lastSnapshot.IsVisible(commit.XID) }
	evidence.laterCommits = slices.DeleteFunc(evidence.laterCommits, isVisible)
	server, err := walscan.Open(ctx, s.env.GetDatabase())
	var oldestLSN change.LSN
	if err == nil {
		// The previous segment has the first writes of the transactions that were open at scannedLSN.
		oldestLSN, err = server.FindOldestSegment(ctx,
			max(evidence.scannedLSN, server.GetSegmentSize())-server.GetSegmentSize())
	}
	if err == nil {
		err = server.ScanCommits(ctx, oldestLSN, server.GetEnd(), evidence.addCommit)
	}
	if errors.Is(err, walscan.ErrUnavailable) {
		evidence.isComplete = false
		s.env.Logger.Warn("the writes that a replica has missed cannot be confirmed", "error", err)
		return nil
	}
	return err
}

// addCommit finds the start by its commit time, because a replica does not know the primary's WAL locations.
func (e *resyncEvidence) addCommit(commit walscan.Commit) {
	if commit.LSN <= e.scannedLSN || e.scannedLSN == 0 && commit.Time.Before(e.start.CommitTime) {
		return
	}
	e.scannedLSN = commit.LSN
	if commit.Time.Equal(e.start.CommitTime) {
		// Commit times are not in WAL order, and the replica has every commit that precedes this one there.
		e.netRowCounts, e.laterCommits, e.isComplete = map[uint32]int64{}, nil, true
		return
	}
	for fileNode, writes := range commit.Writes {
		e.netRowCounts[fileNode] += writes.NetRowCount
	}
	if len(commit.Writes) > 0 && !e.lastSnapshot.IsVisible(commit.XID) {
		e.laterCommits = append(e.laterCommits, commit)
	}
	e.writes.AddCommit(commit)
	for _, oid := range commit.TruncatedOIDs {
		e.truncatedOIDs[oid] = true
	}
}

// countVisibleNetRows returns the inserts minus the deletes from the start to lastSnapshot.
func (e *resyncEvidence) countVisibleNetRows(fileNodes []uint32) (rowCount int64) {
	for _, fileNode := range fileNodes {
		rowCount += e.netRowCounts[fileNode]
		for _, commit := range e.laterCommits {
			rowCount -= commit.Writes[fileNode].NetRowCount
		}
	}
	return rowCount
}

func (e *resyncEvidence) describeTable(table *catalog.Table, fileNodes []uint32) tableEvidence {
	described := tableEvidence{isTruncated: e.truncatedOIDs[table.OID], isComplete: e.isComplete, startRowCount: -1}
	described.Writes, described.hasWrites = e.writes.Combine(fileNodes)
	if walscan.CanDecodeKeys(table) {
		described.removedKeys = map[string]bool{}
		for _, key := range described.DecodeKeys(table) {
			described.removedKeys[string(key)] = true
		}
	}
	return described
}
