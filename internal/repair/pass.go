package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// pass goes once through the diverged rows, and repairs those of one copy.
type pass struct {
	*Service
	verifier *verify.Verifier
	site     string
	request  Request
	policy   policy
	// peer is the replica's agent: the target, or the donor if the target is the primary.
	peer  config.Node
	queue transferQueue
	pacer pacer
	// resyncStarts has, by replica, the result of getResyncStart.
	resyncStarts map[string]replica.ResyncStart
	// shared is set while the pass leads that copy.
	shared *sharedCopy
	// horizon is nil before the first call of getHorizon.
	horizon *walscan.Horizon

	result       Result
	scanDuration time.Duration
	// unlocalizedRow is nil, or a row of a resync whose localization was still running.
	unlocalizedRow *ledger.DivergedRow
	// firstFailure is an error that affected some rows and did not end the pass.
	firstFailure    error
	reindexedTables map[change.TableName]bool
}

func (s *Service) newPass(verifier *verify.Verifier, site string, request Request) *pass {
	peer, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
	if site == s.env.Node.Site {
		peer, _ = s.env.Config.FindAgent(s.env.Node.Shard, request.DonorSite)
	}
	return &pass{
		Service: s, verifier: verifier, site: site, request: request, peer: peer,
		policy: policy{primarySite: s.env.Node.Site, donorSite: request.DonorSite},
		pacer: pacer{
			env: s.env, governor: s.governor, limiter: s.targets[site].limiter, batchRows: minBatchRows,
		},
		queue:           transferQueue{unprovenRows: map[lockMode][]ledger.DivergedRow{}},
		reindexedTables: map[change.TableName]bool{}, resyncStarts: map[string]replica.ResyncStart{},
	}
}

func (p *pass) run(ctx context.Context) error {
	passLock := p.targets[p.site].passLock
	if !p.request.IsDryRun {
		if err := host.SendValue(ctx, passLock, struct{}{}); err != nil {
			return err
		}
		defer func() { <-passLock }()
	}
	ctx, worker := stage.StartSiteWorker(ctx, stage.Repair, p.site)
	defer worker.Stop()
	err := p.scanRows(ctx)
	if err == nil {
		err = p.copyRanges(ctx)
	}
	err = cmp.Or(err, p.firstFailure)
	p.queue.close()
	p.pacer.releasePermit()
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("repair %s: %w", p.site, postgres.RedactError(err))
		if p.GetStatus().LastError != err.Error() {
			p.env.Logger.Warn("repair failed", "error", err)
		}
		p.status.Update(func(status *Status) { status.LastError = err.Error() })
	} else if p.result.RepairedCount > 0 {
		p.status.Update(func(status *Status) { status.LastError = "" })
	}
	if p.result.RepairedCount > 0 {
		p.env.Logger.Info("repaired rows",
			"site", p.site, "donor", p.getDonorSite(), "row_count", p.result.RepairedCount)
		err = cmp.Or(err, p.waitForLedger(ctx))
	}
	return err
}

func (p *pass) getDonorSite() string {
	if p.site == p.policy.primarySite {
		return p.peer.Site
	}
	return p.policy.primarySite
}

// waitForLedger waits until the ledger reflects the writes of the pass, so that no later pass repeats them.
func (p *pass) waitForLedger(ctx context.Context) error {
	defer stage.Enter(ctx, stage.WaitNetwork)()
	position, err := p.verifier.CreateCheckpoint(ctx)
	if err != nil {
		return err
	}
	return markNetworkFailure(p.verifier.WaitUntilLocalized(ctx, p.peer.Site, position))
}

func (p *pass) scanRows(ctx context.Context) error {
	var lastRow ledger.DivergedRow
	var schemaMismatchTable change.TableName
	if p.site != p.policy.primarySite && p.verifier.GetLedger().GetCounts().Differences[p.site] == 0 {
		return nil
	}
	if p.peer.Site != p.site && p.verifier.GetReplicaStates()[p.peer.Site].IsInResync {
		start, err := p.getResyncStart(ctx, p.peer.Site)
		if err != nil {
			return err
		}
		p.policy.isDonorUnverified = start.IsFirst
	}
	for ctx.Err() == nil {
		p.readStates()
		startTime := time.Now()
		rows, err := p.verifier.GetLedger().ListDivergedRows(lastRow, p.pacer.getBatchRows())
		p.scanDuration += time.Since(startTime)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			return p.drainTransfers(ctx)
		}
		lastRow = rows[len(rows)-1]
		if rows, err = p.selectRepairableRows(ctx, rows, &schemaMismatchTable); err == nil {
			err = p.repairRows(ctx, rows)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readStates must precede each read of the ledger's rows, because a replica confirms a row by its absence from the row's
// differences.
func (p *pass) readStates() {
	p.policy.replicas, p.policy.refusals = p.verifier.GetReplicaStates(), p.verifier.GetRefusals()
	p.pacer.isResync = p.policy.replicas[p.site].IsInResync
}

func (p *pass) selectRepairableRows(
	ctx context.Context, rows []ledger.DivergedRow, schemaMismatchTable *change.TableName,
) ([]ledger.DivergedRow, error) {
	rows, err := p.selectRows(ctx, rows, schemaMismatchTable)
	if err != nil {
		return nil, err
	}
	return p.selectExplainedRows(ctx, rows)
}

// selectRows returns the rows to repair, in the memory of rows, and counts the others. schemaMismatchTable is the last table whose
// definition differs.
func (p *pass) selectRows(
	ctx context.Context, rows []ledger.DivergedRow, schemaMismatchTable *change.TableName,
) ([]ledger.DivergedRow, error) {
	restoreBlockers, err := p.findRestoreBlockers(ctx, rows)
	if err != nil {
		return nil, err
	}
	selected := rows[:0]
	for index, row := range rows {
		if !p.isSelected(row) {
			continue
		}
		reason := p.policy.findBlocker(row, p.site)
		if reason == blockerSchema || row.Table == *schemaMismatchTable {
			reason, *schemaMismatchTable = blockerSchema, row.Table
		}
		if reason == "" || reason == blockerUnexplained || reason == blockerPrimaryDamaged {
			reason = cmp.Or(restoreBlockers[index], reason)
		}
		if difference := row.Differences[p.site]; difference.IsResync && !p.isLocalized(row) {
			p.unlocalizedRow = new(row)
		}
		if reason != "" || p.request.IsDryRun {
			p.result.addRemainingRow(p.site, row.Table.String(), reason)
		} else {
			selected = append(selected, row)
		}
	}
	return selected, nil
}

func (p *pass) isSelected(row ledger.DivergedRow) bool {
	_, hasRanges := p.policy.replicas[p.site].DivergedTables[row.Table]
	return (!hasRanges || row.IsSchema()) && p.policy.isTarget(row, p.site) && (p.request.Table == "" || p.request.Table == row.Table.String())
}

// isLocalized reports whether the localization that found row had ended when the pass last read the replicas' states.
func (p *pass) isLocalized(row ledger.DivergedRow) bool {
	return p.policy.replicas[p.site].HasCompared(row.Table, row.Differences[p.site].FirstPosition)
}

func (p *pass) newBatch(rows []ledger.DivergedRow) batch {
	var parts batch
	for index, row := range rows {
		if len(parts) == 0 || parts[len(parts)-1].Table != row.Table {
			parts = append(parts, &tableBatch{
				Table: row.Table, acceptsUnexplained: p.policy.donorSite == p.policy.primarySite,
			})
			if row.Table == rows[len(rows)-1].Table {
				parts[len(parts)-1].Items = make([]item, 0, len(rows)-index)
			}
		}
		part := parts[len(parts)-1]
		difference := row.Differences[p.site]
		part.Items = append(part.Items, item{Key: row.Key, WasAbsent: difference.Replica.Sum.Count == 0 && !difference.IsReplicaDamaged})
		part.NeedsReindex = part.NeedsReindex || p.mayHaveStaleEntries(row) && !p.isReindexedSince(row)
	}
	return parts
}

// isReindexedSince reports whether the indexes of the target have been rebuilt after the damage of row.
func (p *pass) isReindexedSince(row ledger.DivergedRow) bool {
	position, isFound := p.targets[p.site].reindexPositions.Load(row.Table)
	return p.reindexedTables[row.Table] || isFound && row.Differences[p.site].LatestPosition <= position.(change.Position)
}

// mayHaveStaleEntries reports whether the target's damage at row can have left index entries that point to no tuple. It
// has not if only a value is wrong, because the entries of a deleted tuple go by its TID. A row that the log has written
// is no such case: its page can have reverted to an older image.
func (p *pass) mayHaveStaleEntries(row ledger.DivergedRow) bool {
	difference := row.Differences[p.peer.Site]
	target, donor, isDamaged := difference.Replica, difference.Primary, difference.IsReplicaDamaged
	if p.site == p.policy.primarySite {
		target, donor, isDamaged = donor, target, row.IsPrimaryDamaged()
	}
	hasOnlyWrongValue := len(row.KeyColumns) > 0 && target.Sum.Count == 1 && donor.Sum.Count == 1 &&
		target.Origin == digestindex.OriginScrub && donor.Origin != digestindex.OriginWAL
	return isDamaged && !hasOnlyWrongValue
}

// countRows records the outcome of part, whose items correspond to the first of rows, and returns the unproven rows.
func (p *pass) countRows(part *tableBatch, rows []ledger.DivergedRow) (unprovenRows []ledger.DivergedRow) {
	if part.Failure != "" {
		p.recordFailure(part.Table, errors.New(part.Failure))
		return nil
	}
	for index, transferred := range part.Items {
		if name := part.violatedConstraints[index]; name != "" {
			p.recordFailure(part.Table, fmt.Errorf("the donor's version of a row violates constraint %q of the primary; "+
				"correct the primary with SQL", name))
		} else if !transferred.IsProven {
			unprovenRows = append(unprovenRows, rows[index])
		}
	}
	repairedCount := int64(len(part.Items) - len(unprovenRows) - len(part.violatedConstraints))
	p.result.RepairedCount += repairedCount
	p.reindexedTables[part.Table] = p.reindexedTables[part.Table] || part.NeedsReindex
	if state, isReplica := p.policy.replicas[p.site]; isReplica && part.NeedsReindex {
		p.targets[p.site].reindexPositions.Store(part.Table, state.Position)
	}
	p.publishRepairedRows(repairedCount)
	return unprovenRows
}

func (p *pass) publishRepairedRows(rowCount int64) {
	p.rowCounter.WithLabelValues(p.site).Add(float64(rowCount))
	p.status.Update(func(status *Status) { status.RepairedRowCount += rowCount })
}

func (p *pass) recordFailure(table change.TableName, err error) {
	p.firstFailure = cmp.Or(p.firstFailure, fmt.Errorf("table %s: %w", table, err))
}

// auditWrite records the proven rows of parts before they are written, so that no crash leaves a write unaudited.
func (p *pass) auditWrite(parts batch) error {
	rowCount := parts.countProvenItems()
	if rowCount == 0 {
		return nil
	}
	return p.audit.addRows(p.request.Actor, p.site, p.getDonorSite(), parts, rowCount)
}
