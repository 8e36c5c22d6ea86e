package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
)

// RunEndpoint repairs, on the primary's agent, until no row is left that it could repair.
const RunEndpoint rpc.Endpoint[Request, Result] = "/repair/run"

// maxFailedRounds is the number of consecutive rounds without progress after which a request returns their error.
const maxFailedRounds = 5

// Request is an operator's order to repair one shard.
type Request struct {
	Actor string `json:"Actor"`
	// DonorSite is the copy whose rows are right. If it is empty, that is the primary unless the primary is the
	// outlier.
	DonorSite string `json:"DonorSite"`
	// Site and Table restrict what is written, unless they are empty.
	Site     string `json:"Site"`
	Table    string `json:"Table"`
	IsDryRun bool   `json:"IsDryRun"`
	// AcceptsOverwritten closes the selected mismatches with ledger.ResolutionOverwritten.
	AcceptsOverwritten bool `json:"AcceptsOverwritten"`
	// RestoresDeleted lets a replica restore the rows that the application may have deleted: obsolete ones of a table
	// without a key, and those of a resync with replica.ResyncStart.IsOfEarlierRelease.
	RestoresDeleted bool `json:"restores_deleted,omitempty"`
	// RevertsWritten lets a replica replace the rows that the application may have inserted or updated in such a resync.
	RevertsWritten bool `json:"reverts_written,omitempty"`
}

// Result describes the repair of one shard.
type Result struct {
	RepairedCount int64 `json:"repaired_count"`
	AcceptedCount int64 `json:"accepted_count,omitempty"`
	// Remaining lists the rows that still differ.
	Remaining []RowGroup `json:"remaining"`
}

// RowGroup counts the differing rows of one table of one copy.
type RowGroup struct {
	Site     string `json:"site"`
	Table    string `json:"table"`
	RowCount int64  `json:"row_count"`
	// Blocker is empty for the rows that a dry run would repair.
	Blocker string `json:"obstacle,omitempty"`
}

func (r *Result) addRemainingRow(site, table string, reason blocker) {
	for index := len(r.Remaining) - 1; index >= 0 && r.Remaining[index].Table == table; index-- {
		if group := &r.Remaining[index]; group.Blocker == string(reason) {
			group.RowCount++
			return
		}
	}
	r.Remaining = append(r.Remaining, RowGroup{Site: site, Table: table, RowCount: 1, Blocker: string(reason)})
}

func (r *Result) isWaiting() bool {
	return slices.ContainsFunc(r.Remaining, func(group RowGroup) bool { return blocker(group.Blocker).isTemporary() })
}

func (s *Service) runRequest(ctx context.Context, verifier *verify.Verifier, request Request) (Result, error) {
	var total Result
	if err := s.admitRequest(ctx, verifier, request); err != nil {
		return total, err
	}
	defer func() {
		if total.RepairedCount > 0 {
			flushCtx, cancel := context.WithTimeout(ctx, auditDelay)
			defer cancel()
			// After a failure the entries are written in the background.
			_ = s.audit.flushEntries(flushCtx)
		}
	}()
	backoff := host.Backoff{Min: minPassDelay, Max: maxRetryDelay}
	for failedRounds := 0; ; {
		round, err := s.runRound(ctx, verifier, request)
		total = Result{RepairedCount: total.RepairedCount + round.RepairedCount, Remaining: round.Remaining}
		isResyncUnfinished := len(round.Remaining) == 0 && findSiteInResync(verifier, request.Site) != ""
		switch {
		case err == nil && (request.IsDryRun || round.RepairedCount == 0 && !round.isWaiting() && !isResyncUnfinished):
			if len(total.Remaining) == 0 || total.RepairedCount == 0 {
				total.Remaining = append(total.Remaining, s.dropDeadPages(ctx, verifier, request)...)
			}
			err := s.reviewOverwritten(ctx, verifier.GetLedger(), request, &total)
			return total, err
		case err == nil || round.RepairedCount > 0 || isNetworkFailure(err):
			failedRounds = 0
		case failedRounds == maxFailedRounds:
			return total, err
		default:
			failedRounds++
		}
		if err := backoff.Sleep(ctx); err != nil {
			return total, err
		}
	}
}

// admitRequest checks request and audits its choice of a donor.
func (s *Service) admitRequest(ctx context.Context, verifier *verify.Verifier, request Request) error {
	state, _ := s.env.Topology.Get()
	for _, site := range []string{request.DonorSite, request.Site} {
		if site != "" && !slices.Contains(state.Sites, site) {
			return rpc.Errorf(rpc.CodeInvalid, "site %q is not one of %v", site, state.Sites)
		}
	}
	if err := verifier.CheckTableName(ctx, request.Table); err != nil {
		return err
	}
	switch {
	case request.IsDryRun:
		return nil
	case state.Controls.IsPaused:
		return rpc.Errorf(rpc.CodeRefused, "the migration is paused; run 'lagproof resume' first")
	case request.DonorSite == "":
		return nil
	default:
		details := map[string]string{"donor": request.DonorSite, "table": cmp.Or(request.Table, "all")}
		return audit.Append(ctx, s.env.Topology, audit.Entry{
			Action: "donor_override", Actor: request.Actor, Shard: s.env.Node.Shard, Site: request.Site,
			Details: details,
		})
	}
}

// findSiteInResync returns a replica that is in a resync, or "". It considers only onlySite, unless that is empty.
func findSiteInResync(verifier *verify.Verifier, onlySite string) string {
	for site, state := range verifier.GetReplicaStates() {
		if state.IsInResync && site == cmp.Or(onlySite, site) {
			return site
		}
	}
	return ""
}

// runRound localizes a new checkpoint and runs one pass for each copy.
func (s *Service) runRound(ctx context.Context, verifier *verify.Verifier, request Request) (Result, error) {
	result := Result{Remaining: []RowGroup{}}
	position, err := verifier.CreateCheckpoint(ctx)
	if err != nil {
		return result, err
	}
	for _, site := range verifier.GetReplicaSites() {
		// An unreachable replica matters only if it has differences, and then its pass fails.
		_ = verifier.WaitUntilLocalized(ctx, site, position)
	}
	for _, site := range append(verifier.GetReplicaSites(), s.env.Node.Site) {
		if site == cmp.Or(request.Site, site) {
			sitePass := s.newPass(verifier, site, request)
			err = errors.Join(err, sitePass.run(ctx))
			result.RepairedCount += sitePass.result.RepairedCount
			result.Remaining = append(result.Remaining, sitePass.result.Remaining...)
		}
	}
	return result, cmp.Or(ctx.Err(), err)
}
