package repair

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// maxTableLockWait bounds each wait for another service while a table of the primary is locked.
const maxTableLockWait = 2 * time.Second

// repairPrimary writes a prefix of the first table of parts from the donor to the primary, as the
// transfer started. The write reaches every replica through the log, except in a table without a key: there its
// inserts would duplicate the rows of a correct replica. A replica that shared the error is repaired afterwards.
//
// The rows are deleted and inserted, which would make a concurrent UPDATE miss them, so the table is
// locked against writers for the write. With a mode other than lockNone it is locked for the fetch too.
func (p *pass) repairPrimary(ctx context.Context, started *transfer, parts batch) error {
	defer p.verifier.RetainCheckpoints()()
	started.parts = parts[:1]
	return started.parts.visitTables(ctx, started.conn, func(part *tableBatch, table *catalog.Table) (err error) {
		if part.NeedsReindex {
			if err := p.storage.prepareTable(ctx, table); err != nil {
				return err
			}
		}
		var localRows map[string]change.Tuple
		if len(table.KeyColumns) == 0 {
			if localRows, err = p.findLocalRows(ctx, part); err != nil {
				return err
			}
		}
		var fetchPosition change.Position
		if started.mode == lockNone {
			if fetchPosition, err = p.fetchRows(ctx, part); err != nil {
				return err
			}
		}
		startTime := time.Now()
		err = pgx.BeginTxFunc(ctx, started.conn, pgx.TxOptions{
			BeginQuery: beginWithLockTimeout,
		}, func(transaction pgx.Tx) error {
			return p.writeUnderTableLock(ctx, transaction, part, table, fetchPosition, localRows)
		})
		started.cost.writeDuration = time.Since(startTime)
		if err != nil {
			return err
		}
		part.isWritten = true
		return p.storage.finishTable(ctx, table.Name)
	})
}

// writeUnderTableLock fetches the rows first if fetchPosition is 0. localRows serves a table without a key.
func (p *pass) writeUnderTableLock(ctx context.Context, transaction pgx.Tx, part *tableBatch, table *catalog.Table,
	fetchPosition change.Position,
	localRows map[string]change.Tuple) error {
	_, err := transaction.Exec(ctx, "LOCK TABLE ONLY "+table.Name.SQL()+" IN EXCLUSIVE MODE")
	if err == nil {
		table, err = catalog.LockUserCode(ctx, transaction, table)
	}
	if err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxTableLockWait)
	defer cancel()
	if fetchPosition == 0 {
		fetchPosition, err = p.fetchRows(waitCtx, part)
	}
	if err == nil {
		err = p.rejectChangedRows(waitCtx, transaction, part, table, fetchPosition)
	}
	if err != nil {
		return err
	}
	for isWritten := false; !isWritten; {
		if isWritten, err = p.writeProvenRows(ctx, transaction, part, table, localRows); err != nil {
			return err
		}
	}
	return p.auditWrite(batch{part})
}

// writeProvenRows writes all the proven rows of part, or else rejects those that violate a constraint.
func (p *pass) writeProvenRows(ctx context.Context, transaction pgx.Tx, part *tableBatch, table *catalog.Table,
	localRows map[string]change.Tuple) (isWritten bool, err error) {
	keys, rows, err := part.getReplacement(table, localRows)
	if err != nil || len(keys) == 0 {
		return true, err
	}
	violations, err := writeCheckingConstraints(ctx, transaction, table, keys, rows, func() (err error) {
		if len(table.KeyColumns) == 0 {
			err = control.EmitMarker(ctx, transaction, control.NewMarker(change.MarkerPrimaryRepair, nil))
		}
		if err == nil {
			_, err = p.storage.replaceRows(ctx, transaction, table, rowChunk{keys: keys, rows: rows}, false)
		}
		return err
	})
	if err != nil || len(violations) == 0 {
		return true, err
	}
	if part.violatedConstraints == nil {
		part.violatedConstraints = map[int]string{}
	}
	previousCount := len(part.violatedConstraints)
	for index := range part.Items {
		single := tableBatch{ColumnNames: part.ColumnNames, Items: part.Items[index : index+1]}
		keys, _, _ := single.getReplacement(table, localRows)
		for _, key := range keys {
			if name := violations[string(key)]; name != "" {
				part.Items[index].IsProven, part.violatedConstraints[index] = false, name
			}
		}
	}
	if len(part.violatedConstraints) == previousCount {
		return false, errViolation
	}
	return false, nil
}

// fetchRows shortens part to what the donor returns, with its rows, and returns the position at which they were read.
func (p *pass) fetchRows(ctx context.Context, part *tableBatch) (change.Position, error) {
	marker := control.NewMarker(change.MarkerCheckpoint, nil)
	keys, err := compressed.Marshal(batch{part})
	if err == nil {
		err = p.stageOnPeer(ctx, marker.Token, nil, p.getClaimTimeout())
	}
	if err != nil {
		return 0, err
	}
	position, err := p.verifier.EmitCheckpoint(ctx, marker, markerTimeout)
	if err != nil {
		return 0, err
	}
	response, err := fetchEndpoint.Call(ctx, p.env.Client, p.peer, batchRequest{Token: marker.Token, Batch: keys})
	p.adjustClaimTimeout(err)
	if err != nil {
		return 0, err
	}
	p.byteCounter.WithLabelValues(p.site).Add(float64(len(keys) + len(response)))
	fetched, err := compressed.Unmarshal[batch](response)
	if err != nil {
		return 0, err
	}
	if len(fetched) != 1 || len(fetched[0].Items) > len(part.Items) {
		return 0, errors.New("the donor's response does not correspond to the request")
	}
	*part = *fetched[0]
	return position, nil
}

// rejectChangedRows clears IsProven where the application may have written the row after fetchPosition. The table is
// locked.
func (p *pass) rejectChangedRows(
	ctx context.Context, transaction pgx.Tx, part *tableBatch, table *catalog.Table, fetchPosition change.Position,
) error {
	lockPosition, err := p.verifier.CreateCheckpoint(ctx)
	if err != nil {
		return err
	}
	currentEntries, currentRoot, err := p.readEntries(ctx, part, lockPosition)
	if err != nil {
		return err
	}
	part.replacedEntries = currentEntries
	fetchedEntries, fetchedRoot, err := p.readEntries(ctx, part, fetchPosition)
	// The digest index compares keys as text. If equal keys can differ in text, a write of any entry may affect an
	// item.
	hasUnattributedWrite := false
	if err == nil && currentRoot != fetchedRoot {
		// The key's type may have changed before the lock.
		table, err = catalog.LoadTable(ctx, transaction, table.Name)
		hasUnattributedWrite = table == nil || !table.HasCanonicalKey
	}
	for index, fetched := range fetchedEntries {
		current := currentEntries[index]
		if hasUnattributedWrite || current.Sum != fetched.Sum || current.Origin != fetched.Origin {
			part.Items[index].IsProven = false
		}
	}
	return err
}

// readEntries returns the entry of each item, and the root of their table.
func (p *pass) readEntries(
	ctx context.Context, part *tableBatch, position change.Position,
) (entries []digestindex.Entry, root hashtree.Sum, err error) {
	err = p.useIndexAt(ctx, position, func(view *digestindex.View) error {
		table, summary, err := openComparableTable(view, part.Table)
		root = summary.Root
		if err == nil {
			entries, err = table.GetEntries(getKeys(part.Items))
		}
		return err
	})
	return entries, root, err
}
