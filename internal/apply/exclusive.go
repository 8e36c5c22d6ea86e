package apply

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// hidePositionSQL rewrites lagproof.position without changing its row. TRUNCATE and some DDL alter what
// older snapshots read; after this rewrite those snapshots read no position instead of one that is no longer
// exact. A lock would not suffice, because a reader takes its snapshot before it waits for the lock.
const hidePositionSQL = "ALTER TABLE lagproof.position ALTER is_checkpoint TYPE boolean USING is_checkpoint IS TRUE"

// snapshotUnsafeTags are the commands that can change the rows, columns or values that a table name yields to
// an older snapshot, directly or through CASCADE.
var snapshotUnsafeTags = []string{
	"ALTER TABLE", "ALTER SCHEMA", "ALTER TYPE", "ALTER EXTENSION", "CREATE EXTENSION",
	"DROP TABLE", "DROP SCHEMA", "DROP TYPE", "DROP DOMAIN", "DROP EXTENSION", "DROP OWNED",
}

// exclusiveTransaction is a source transaction that is written while no batch runs, one change set at a time.
type exclusiveTransaction struct {
	pipeline *Pipeline
	session  *session
	pending  changeSet
	// background writes the previous change set, and meanwhile owns session and counts.
	background       backgroundWrite
	counts           RowCounts
	speculatedCount  int
	isPositionHidden bool
	// isInScript is true between a change.MarkerScriptStart and its change.MarkerScriptEnd.
	isInScript bool
	// hasBuiltIndexes is true if buildLeadingIndexes has run a build.
	hasBuiltIndexes bool
	// stopEndingBlockers ends Pipeline.endBlockers, and waits for it.
	stopEndingBlockers func()
}

// writeExclusively writes the buffered fragments, and commits if they complete their transaction.
func (p *Pipeline) writeExclusively() error {
	if p.exclusive == nil {
		if err := p.Drain(); err != nil {
			return err
		}
		adopted, isPending, err := p.matchSpeculation()
		if isPending || err != nil {
			return err
		}
		if err := p.beginExclusively(adopted); err != nil {
			return err
		}
	}
	for _, fragment := range p.fragments {
		if err := p.exclusive.writeFragment(fragment); err != nil {
			return fmt.Errorf("apply positions %d to %d: %w",
				p.appendedRow.AppliedPosition+1, fragment.EndPosition(), err)
		}
	}
	if p.fragments[len(p.fragments)-1].HasMore {
		return nil
	}
	finished := p.exclusive
	p.exclusive = nil
	finished.stopEndingBlockers()
	p.advanceAppendedRow(p.appendedRow.AppliedPosition)
	err := p.commitTransaction(finished.session, Commit{Row: p.appendedRow, Counts: finished.counts, SpeculatedCount: finished.speculatedCount})
	if err != nil || !finished.hasBuiltIndexes {
		return err
	}
	return p.dropTemporaryIndexes(finished.session)
}

// beginExclusively continues the transaction of a speculation unless adopted is nil.
func (p *Pipeline) beginExclusively(adopted *adoptedWrites) error {
	if adopted == nil {
		p.replaceSessionsIfDue()
	}
	t := &exclusiveTransaction{pipeline: p, session: p.idleSessions[0], stopEndingBlockers: p.startEndingBlockers(p.idleSessions[0])}
	if p.exclusive = t; adopted != nil {
		t.counts, t.speculatedCount = adopted.counts, adopted.changeCount
		return nil
	}
	if err := t.buildLeadingIndexes(); err != nil {
		return err
	}
	return t.session.executeSQL(p.ctx, beginAloneSQL)
}

// maxDDLCountPerSession bounds the plans that a backend keeps for the fence triggers of dropped tables. It never frees
// them, and visits them at each catalog change.
const maxDDLCountPerSession = 200

// replaceSessionsIfDue needs a drained pipeline. The old sessions continue while the server refuses a new one.
func (p *Pipeline) replaceSessionsIfDue() {
	if p.ddlCount < maxDDLCountPerSession {
		return
	}
	replacement, err := p.openSession()
	if err != nil {
		return
	}
	for _, idle := range p.idleSessions {
		postgres.Close(idle.conn)
	}
	p.idleSessions, p.ddlCount = []*session{replacement}, 0
}

func (p *Pipeline) startEndingBlockers(applier *session) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	stopped, applierPID := make(chan struct{}), applier.conn.PgConn().PID()
	p.workers.Go(func() {
		defer close(stopped)
		p.endBlockers(ctx, applierPID)
	})
	return func() {
		cancel()
		<-stopped
	}
}

func (t *exclusiveTransaction) writeFragment(fragment *change.Transaction) (err error) {
	for index := range fragment.Changes {
		next := &fragment.Changes[index]
		switch {
		case isDDL(next):
			err = t.applyMarker(fragment.XID, next.Marker)
		case t.isInScript:
			err = t.skipScriptChange(next)
		case next.Operation == change.OperationTruncate:
			err = t.truncateTable(next.Relation.Name)
		default:
			err = t.addRowChange(fragment.XID, next)
		}
		if err != nil {
			return err
		}
	}
	if fragment.HasMore {
		return nil
	}
	return t.flushPending()
}

func (t *exclusiveTransaction) addRowChange(xid change.XID, next *change.Change) error {
	if err := t.pipeline.convertChange(xid, next, &t.pending); err != nil || !t.pipeline.isFilled(&t.pending, 1) {
		return err
	}
	return t.startPending()
}

func (t *exclusiveTransaction) applyMarker(xid change.XID, marker *change.Marker) error {
	switch marker.Kind {
	case change.MarkerDDL:
		return t.replayDDL(marker.Payload)
	case change.MarkerRows:
		inserts, err := change.ParseResentRows(marker.Payload)
		for index := 0; err == nil && index < len(inserts); index++ {
			err = t.addRowChange(xid, &inserts[index])
		}
		if err != nil || !t.isInScript {
			return err
		}
		return t.background.waitForWrite() // skipScriptChange uses the session.
	default:
		t.isInScript = marker.Kind == change.MarkerScriptStart
		return t.background.waitForWrite()
	}
}

func (t *exclusiveTransaction) flushPending() error {
	if err := t.startPending(); err != nil {
		return err
	}
	return t.background.waitForWrite()
}

func (t *exclusiveTransaction) startPending() error {
	changes := t.pending
	t.pending = changes.newSuccessor()
	mode := t.pipeline.getInsertMode()
	stopReading := t.pipeline.readAhead.start(&changes)
	return t.background.startWrite(t.pipeline.workers.Go, func() error {
		defer stopReading()
		counts, err := t.session.writeChangeSet(t.pipeline.ctx, &changes, mode)
		if err != nil {
			return err
		}
		t.counts.Add(counts)
		return t.pipeline.reportToCopy(t.session, &changes)
	})
}

// truncateTable uses CASCADE, because the primary's statement must have covered every referencing table too.
func (t *exclusiveTransaction) truncateTable(name change.TableName) error {
	if target, err := t.pipeline.findTable(name); err != nil || target == nil && t.pipeline.options.PartialCopy != nil {
		return err
	}
	if err := t.flushPending(); err != nil {
		return err
	}
	if err := t.hidePosition(); err != nil {
		return err
	}
	return t.session.executeSQL(t.pipeline.ctx,
		"SELECT lagproof.truncate_table("+postgres.QuoteLiteral(name.SQL())+", cascades => true)")
}

func (t *exclusiveTransaction) replayDDL(payload []byte) error {
	ctx := t.pipeline.ctx
	if err := t.flushPending(); err != nil {
		return err
	}
	t.pipeline.readAhead.waitUntilIdle()
	if slices.Contains(snapshotUnsafeTags, getTag(payload)) {
		if err := t.hidePosition(); err != nil {
			return err
		}
	}
	if err := t.session.executeSQL(ctx, useDefaultPlansSQL); err != nil {
		return err
	}
	if err := ddl.Replay(ctx, t.session.conn.PgConn(), payload); err != nil {
		return err
	}
	if partial := t.pipeline.options.PartialCopy; partial != nil && getTag(payload) == "CREATE TABLE" {
		if err := partial.RecordCreatedTables(ctx, t.session.conn); err != nil {
			return err
		}
	}
	if err := t.recompressIfOversized(payload); err != nil {
		return err
	}
	if err := t.pipeline.tableCache.evictAltered(ctx, t.session.conn, getTag(payload)); err != nil {
		return err
	}
	clear(t.pipeline.converter.mappings)
	t.pipeline.ddlCount++
	return t.session.executeSQL(ctx, useLookupPlansSQL)
}

// getTag returns the command tag of a change.MarkerDDL payload, or "" if the payload is invalid.
func getTag(payload []byte) string {
	var command struct {
		Tag string `json:"tag"`
	}
	_ = json.Unmarshal(payload, &command) // ddl.Replay reports an invalid payload.
	return command.Tag
}

func (t *exclusiveTransaction) hidePosition() error {
	if t.isPositionHidden {
		return nil
	}
	t.isPositionHidden = true
	return t.session.executeSQL(t.pipeline.ctx, hidePositionSQL)
}
