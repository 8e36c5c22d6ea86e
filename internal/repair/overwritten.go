package repair

import (
	"context"
	"strconv"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// reviewOverwritten adds to result the selected mismatches with ledger.ResolutionOverwritten, which no donor
// can repair, or closes them if request accepts them.
func (s *Service) reviewOverwritten(
	ctx context.Context, history *ledger.Ledger, request Request, result *Result,
) error {
	incidents, err := history.ListIncidents(ledger.Filter{Site: request.Site, Table: request.Table, IsOpenOnly: true})
	if err != nil {
		return err
	}
	for _, incident := range incidents {
		switch {
		case incident.OverwrittenCount == 0:
		case !request.AcceptsOverwritten || request.IsDryRun:
			result.Remaining = append(result.Remaining, RowGroup{
				Site: incident.Site, Table: incident.Table, RowCount: incident.OverwrittenCount,
				Blocker: string(blockerOverwritten),
			})
		default:
			if err := s.acceptOverwritten(ctx, history, request.Actor, incident); err != nil {
				return err
			}
			result.AcceptedCount += incident.OverwrittenCount
		}
	}
	return nil
}

func (s *Service) acceptOverwritten(
	ctx context.Context, history *ledger.Ledger, actor string, incident ledger.Incident,
) error {
	details := map[string]string{
		"incident": incident.ID.String(), "table": incident.Table,
		"rows": strconv.FormatInt(incident.OverwrittenCount, 10),
	}
	err := audit.Append(ctx, s.env.Topology, audit.Entry{
		Action: "accept_overwritten", Actor: actor, Shard: s.env.Node.Shard, Site: incident.Site, Details: details,
	})
	for page := (ledger.Filter{IncidentID: incident.ID, IsOpenOnly: true, Limit: maxBatchRows}); err == nil; {
		var mismatches []ledger.Mismatch
		if mismatches, err = history.ListMismatches(page); len(mismatches) == 0 {
			break
		}
		var ids []ledger.ID
		for _, mismatch := range mismatches {
			page.FirstID = mismatch.ID + 1
			if mismatch.Resolution == ledger.ResolutionOverwritten {
				ids = append(ids, mismatch.ID)
			}
		}
		err = history.RecordDecision(ids, ledger.ResolutionAccepted)
	}
	return err
}

// isOverwritten reports whether the application has written row since it was listed. The donor then has that write too.
func isOverwritten(row ledger.DivergedRow, donorSite string, current digestindex.Entry) bool {
	return len(row.KeyColumns) > 0 && current.Origin == digestindex.OriginWAL &&
		current.Sum.Low != row.Differences[donorSite].Primary.Sum.Low
}

// findMismatchOfKey returns the primary's mismatch at an item's EqualKey, which the write of that item repairs too, or
// 0.
func (p *pass) findMismatchOfKey(ctx context.Context, name change.TableName, key change.Tuple) (ledger.ID, error) {
	row, err := p.identifyRow(ctx, name, key)
	if err != nil {
		return 0, err
	}
	return p.verifier.GetLedger().FindPrimaryMismatch(row, p.policy.primarySite)
}

// identifyRow returns the fields by which the ledger finds the row with key.
func (p *pass) identifyRow(ctx context.Context, name change.TableName, key change.Tuple) (ledger.DivergedRow, error) {
	index, err := p.hasher.WaitForIndex(ctx)
	if err != nil {
		return ledger.DivergedRow{}, err
	}
	table, err := index.FindTable(name)
	if err != nil {
		return ledger.DivergedRow{}, err
	}
	encoded, err := table.Layout.EncodeKey(key)
	return ledger.DivergedRow{Table: name, KeyHash: rowhash.HashKey(encoded), Key: key}, err
}

// recordDecisions tells the ledger which mismatches of the primary the write of part has settled. The items
// of part correspond to the first of rows.
func (p *pass) recordDecisions(ctx context.Context, part *tableBatch, rows []ledger.DivergedRow) error {
	if p.request.DonorSite == "" || part.Failure != "" && !part.isWritten {
		return nil
	}
	idsByDecision := map[ledger.Resolution][]ledger.ID{}
	for index, written := range part.Items {
		row, decision := rows[index], ledger.ResolutionRepaired
		if p.site != p.policy.primarySite && row.IsUnexplained() {
			decision = ledger.ResolutionAccepted
		}
		if part.isWritten && isOverwritten(row, p.peer.Site, part.replacedEntries[index]) {
			continue
		}
		if written.IsProven && row.IsOutlier(p.policy.primarySite) && p.getDonorSite() == p.request.DonorSite {
			idsByDecision[decision] = append(idsByDecision[decision], row.MismatchIDs[p.policy.primarySite])
		}
		if written.IsProven && part.isWritten && len(written.EqualKey) > 0 {
			id, err := p.findMismatchOfKey(ctx, part.Table, written.EqualKey)
			if err != nil {
				return err
			}
			idsByDecision[decision] = append(idsByDecision[decision], id)
		}
	}
	for decision, ids := range idsByDecision {
		if err := p.verifier.GetLedger().RecordDecision(ids, decision); err != nil {
			return err
		}
	}
	return nil
}
