package verify

import (
	"cmp"
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// TrialVerdictEndpoint is VerifyEndpoint without the sites that the running cutover attempt skips.
const TrialVerdictEndpoint rpc.Endpoint[rpc.Empty, verdict.Decision] = "/verify/trial"

// getSkippedSites returns those of the running cutover attempt.
func (v *Verifier) getSkippedSites() []string {
	if state, _ := v.env.Topology.Get(); state.IsPreparing(state.Cutover.Attempt) {
		return state.SkippedSites
	}
	return nil
}

func removeSites(record verdict.Record, sites []string) verdict.Record {
	if len(sites) > 0 {
		record.Sites = slices.DeleteFunc(slices.Clone(record.Sites), func(site string) bool { return slices.Contains(sites, site) })
		for _, site := range sites {
			delete(record.Checkpoints, site)
		}
	}
	return record
}

func (v *Verifier) runTrial(ctx context.Context, _ rpc.Empty) (decision verdict.Decision, err error) {
	skippedSites := v.getSkippedSites()
	if len(skippedSites) == 0 {
		return v.VerifyNow(ctx)
	}
	position, err := v.CreateCheckpoint(ctx)
	if err != nil {
		return decision, err
	}
	decision.Verdict = verdict.Pending
	var readError error
	_, err = v.progress.WaitUntil(ctx, func(progress) bool {
		readError = v.service.ledger.ScanRecords(position, func(record verdict.Record) bool {
			decision = removeSites(record, skippedSites).Decide()
			return decision.Verdict == verdict.Pending
		})
		return readError != nil || decision.Verdict != verdict.Pending
	})
	return decision, cmp.Or(err, readError)
}
