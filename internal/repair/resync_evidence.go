package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// evidenceInterval is how often the evidence of a running resync is extended, before the server removes its WAL.
const evidenceInterval = 5 * time.Second

// resyncEvidence holds what the primary's WAL shows of the writes that one replica has missed.
type resyncEvidence struct {
	mutex sync.Mutex
	start replica.ResyncStart
	// gap has the commits from start on. It is nil before the first scan.
	gap *walscan.Gap
	// openingXID is 0, or the transaction that made this copy the primary, if the replica has nothing that followed it.
	// The commit of start is then in the WAL, and by the clock, of another server.
	openingXID uint32
	// hasStarted is true once the scan has reached the time of start, and hasStartCommit once it has read that commit.
	hasStarted, hasStartCommit bool
	// laterCommits are the commits that lastSnapshot, which precedes the last scan, does not contain.
	lastSnapshot snapshot.Snapshot
	laterCommits []walscan.Commit
}

// tableEvidence is the part of a resyncEvidence that concerns one table.
type tableEvidence struct {
	isTruncated, isComplete bool
	// writers covers the transactions below nextXID, except for fillers, which wrote a new file of the table.
	writers, fillers walscan.Writers
	nextXID          uint64
	// lastAlterXID is 0, or the last transaction that can have rewritten the table in the WAL that is missing.
	lastAlterXID uint32
	// removedKeys has every removed key if areRemovalsNamed. updatedKeys has some of the updated ones.
	removedKeys, updatedKeys map[string]bool
	areRemovalsNamed         bool
	// isUnchangedBeforeRewrite is true if the former files of the table had no update or delete.
	isUnchangedBeforeRewrite bool
	altered                  replica.AlteredColumns
	// startRowCount is the stored rows, less what the WAL has added since the start. It is -1 if the WAL names the
	// keys, or if damage prevents the count.
	startRowCount int64
	// hasUncountedRemovals is true if startRowCount may lack deleted rows.
	hasUncountedRemovals bool
}

// readResyncStart takes lastMatch for the start if the replica has recorded none.
func (s *Service) readResyncStart(
	ctx context.Context, agent config.Node, lastMatch change.Position,
) (replica.ResyncStart, error) {
	start, err := replica.ResyncStartEndpoint.Call(ctx, s.env.Client, agent, rpc.Empty{})
	if err != nil {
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
	needsEvidence := slices.ContainsFunc(tables, func(table digestindex.Table) bool {
		return !hasTrackedWritesSince(table, start)
	})
	if needsEvidence || evidence.hasScanned() {
		if _, err := s.readEvidence(ctx, site, start, nil); err != nil {
			return err
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, evidenceInterval)
	defer cancel()
	if _, err := verifier.WaitForResyncState(waitCtx, site, false); err == nil || ctx.Err() != nil {
		evidence.discard()
	}
	return ctx.Err()
}

func (e *resyncEvidence) hasScanned() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.gap != nil
}

func (e *resyncEvidence) discard() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.gap, e.laterCommits = nil, nil
}

// readEvidence extends the evidence of the replica at site to the present and describes table, unless that is nil.
func (s *Service) readEvidence(
	ctx context.Context, site string, start replica.ResyncStart, table *digestindex.Table,
) (*tableEvidence, error) {
	evidence := &s.targets[site].evidence
	evidence.mutex.Lock()
	defer evidence.mutex.Unlock()
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	if evidence.gap == nil || evidence.start.Position != start.Position {
		horizon, openingXID, err := s.readHorizon(ctx, conn, site, start)
		if err != nil {
			return nil, err
		}
		evidence.start, evidence.gap = start, &walscan.Gap{Horizon: horizon, KeepsUpdatedKeys: true}
		evidence.openingXID, evidence.laterCommits, evidence.hasStarted, evidence.hasStartCommit = openingXID, nil, false, false
	}
	var altered replica.AlteredColumns
	if table != nil {
		agent, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
		altered, err = replica.AlteredColumnsEndpoint.Call(ctx, s.env.Client, agent, table.Catalog.Name)
		if err != nil {
			return nil, markNetworkFailure(err)
		}
	}
	var rowCount int64
	isCounted := table != nil && !walscan.CanDecodeKeys(table.Catalog)
	if isCounted {
		rowCount, evidence.lastSnapshot, err = snapshot.CountRows(ctx, conn, table.Catalog)
		isCounted = !isCausedByDamage(err)
	}
	if !isCounted {
		evidence.lastSnapshot, err = snapshot.ReadCurrent(ctx, conn)
	}
	if err == nil && table != nil {
		// The marker flushes the asynchronous commits that the snapshot includes.
		err = control.EmitMarker(ctx, conn, control.NewMarker(change.MarkerCheckpoint, nil))
	}
	if err == nil {
		err = s.extendEvidence(ctx, evidence)
	}
	if err != nil || table == nil {
		return nil, err
	}
	// VACUUM FULL gives the table a new file without logging a write of any row.
	fileNodes, err := addFormerFiles(ctx, conn, evidence.gap, formerFilesSQL, table.Catalog.OID, table.ListFileNodes())
	if err != nil {
		return nil, err
	}
	isKeyChanged, err := evidence.checkKeyChanged(ctx, conn, table.Catalog)
	if err != nil {
		return nil, err
	}
	described := evidence.describeTable(table.Catalog, fileNodes, isKeyChanged)
	described.altered = altered
	if err := describeRewrite(ctx, conn, evidence.gap, table.Catalog, fileNodes, described); err != nil {
		return nil, err
	}
	if isCounted {
		countedFiles, err := addFormerFiles(ctx, conn, evidence.gap, newFilesSQL, table.Catalog.OID, fileNodes)
		if err != nil {
			return nil, err
		}
		described.startRowCount = rowCount - evidence.countVisibleNetRows(countedFiles)
	}
	if !described.isComplete {
		described.lastAlterXID, err = findLastAlteration(ctx, conn, table.Catalog, described.writers)
	}
	return described, err
}

// checkKeyChanged reports whether the gap may have given table another key or key type, either of which writes the
// pg_index row of a unique index.
func (e *resyncEvidence) checkKeyChanged(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (bool, error) {
	var fileNode uint32
	var xids []uint32
	err := conn.QueryRow(ctx, `SELECT pg_relation_filenode('pg_catalog.pg_index'),
		ARRAY(SELECT xmin::text::oid FROM pg_catalog.pg_index WHERE indrelid = $1 AND indisunique)`,
		table.OID).Scan(&fileNode, &xids)
	writers := e.gap.GetWriters([]uint32{fileNode}, e.lastSnapshot.XMax)
	return slices.ContainsFunc(xids, func(xid uint32) bool { return writers.GetStatus(xid) != walscan.NotWritten }), err
}

// findLastAlteration returns the last transaction that altered table, if it and the xmin of every row are among writers,
// as after a rewrite. Otherwise it returns 0.
func findLastAlteration(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, writers walscan.Writers,
) (xid uint32, err error) {
	err = conn.QueryRow(ctx, "SELECT xmin FROM pg_catalog.pg_class WHERE oid = $1", table.OID).Scan(&xid)
	if err != nil || writers.GetStatus(xid) == walscan.NotWritten {
		return 0, err
	}
	written, _ := writers.FormatConditions()
	query := fmt.Sprintf("SELECT EXISTS (SELECT FROM ONLY %s AS stored WHERE NOT (%s) AND xmin::text <> '%d')",
		table.Name.SQL(), written, xid)
	var hasOlderRow bool
	err = runWithLockedTable(ctx, conn, table, func(transaction pgx.Tx, table *catalog.Table) error {
		return transaction.QueryRow(ctx, tablesql.FormatOwnerQuery(table, query, 0, "boolean")).Scan(&hasOlderRow)
	})
	if hasOlderRow {
		return 0, nil
	} else if isCausedByDamage(err) {
		return xid, nil
	}
	return xid, err
}

// extendEvidence adds the WAL up to the present.
func (s *Service) extendEvidence(ctx context.Context, evidence *resyncEvidence) error {
	isVisible := func(commit walscan.Commit) bool { return evidence.lastSnapshot.IsVisible(change.XID(commit.XID)) }
	evidence.laterCommits = slices.DeleteFunc(evidence.laterCommits, isVisible)
	server, err := walscan.Open(ctx, s.env.GetDatabase())
	if err == nil {
		err = evidence.gap.Scan(ctx, server, 0, server.GetEnd(), evidence.addCommit)
	}
	if errors.Is(err, walscan.ErrUnavailable) {
		evidence.gap.HasEveryCommit = false
		s.env.Logger.Warn("the writes that a replica has missed cannot be confirmed", "error", err)
		return nil
	}
	return err
}

// addCommit finds the start by its commit time, because a replica does not know the primary's WAL locations.
func (e *resyncEvidence) addCommit(commit walscan.Commit) {
	isStart, mayFollowStart := commit.Time.Equal(e.start.CommitTime), !commit.Time.Before(e.start.CommitTime)
	if e.openingXID != 0 {
		isStart = commit.HasXID(e.openingXID)
		mayFollowStart = isStart || int32(commit.XID-e.openingXID) > 0
	}
	if e.hasStarted = e.hasStarted || mayFollowStart; !e.hasStarted {
		return
	}
	if isStart && !e.hasStartCommit {
		if e.openingXID != 0 {
			e.gap.MarkFirstWrite()
		}
		// Commit times are not in WAL order, and the replica has every commit that precedes this one there.
		e.gap.DiscardCommits()
		e.laterCommits, e.hasStartCommit, e.gap.HasEveryCommit = nil, true, true
		return
	}
	if len(commit.Writes) > 0 && !e.lastSnapshot.IsVisible(change.XID(commit.XID)) {
		e.laterCommits = append(e.laterCommits, commit)
	}
	e.gap.AddCommit(commit)
}

// countVisibleNetRows returns the inserts minus the deletes from the start to lastSnapshot.
func (e *resyncEvidence) countVisibleNetRows(fileNodes []uint32) int64 {
	rowCount := e.gap.Writes.Combine(fileNodes).NetRowCount
	for _, commit := range e.laterCommits {
		rowCount -= commit.Writes.Combine(fileNodes).NetRowCount
	}
	return rowCount
}

// describeTable takes the known files of table, newest first. A file that may be another table's supplies only
// transaction IDs, and prevents the conclusion that a row was not written.
func (e *resyncEvidence) describeTable(table *catalog.Table, fileNodes []uint32, isKeyChanged bool) *tableEvidence {
	otherFiles := e.gap.ListReplacedFiles(fileNodes)
	allFiles := slices.Concat(fileNodes, otherFiles)
	known, all, former := e.gap.Writes.Combine(fileNodes), e.gap.Writes.Combine(allFiles), e.gap.Writes.Combine(allFiles[1:])
	removedKeys := known.DecodeKeys(table)
	described := &tableEvidence{
		isTruncated: e.gap.IsTruncated(table.OID), isComplete: e.gap.HasEveryWrite(table.OID), nextXID: e.lastSnapshot.XMax,
		writers:     e.gap.GetWriters(allFiles, e.lastSnapshot.XMax).Union(e.gap.GetLaterWriters(e.lastSnapshot)),
		fillers:     all.GetFillers(),
		removedKeys: newKeySet(removedKeys), startRowCount: -1,
		hasUncountedRemovals: all.RemovedCount > known.RemovedCount || all.HasChangedFill && all.RemovedCount > 0,
	}
	// A rewrite can change the type or the value of a key, so the keys of a former file are no complete list.
	isRewritten := len(described.fillers.XIDs) > 0
	described.areRemovalsNamed = int64(len(removedKeys)) == all.RemovedCount && (!isRewritten || former.RemovedCount == 0)
	if isRewritten && len(table.KeyColumns) == 0 {
		// Only the row count shows whether a damaged version of an absent row is among the rewritten ones.
		described.areRemovalsNamed = false
	}
	if isKeyChanged && (all.HasUpdates || all.RemovedCount > 0) {
		// The WAL has the former key of a deleted row, and no old value of a column that became the key later.
		described.areRemovalsNamed = false
	}
	described.isUnchangedBeforeRewrite = !former.HasUpdates && former.RemovedCount == 0 && !all.HasChangedFill
	return described
}

func newKeySet(keys []change.Tuple) map[string]bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}
