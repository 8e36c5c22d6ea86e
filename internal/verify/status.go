package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// checkpointGracePeriod is how long after the checkpoint interval a silent copy becomes pending.
const checkpointGracePeriod = 4 * time.Second

// Status describes the verification of one shard. Only the primary's agent has one that IsActive.
type Status struct {
	IsActive bool `json:"is_active"`
	// IsPrimaryConnected is true on a replica's agent while calls from the primary's verifier keep arriving.
	IsPrimaryConnected bool `json:"is_primary_connected,omitempty"`
	// Verdict combines the verdicts of Copies.
	Verdict verdict.Verdict `json:"verdict"`
	Reason  string          `json:"reason,omitempty"`
	// VerifiedPosition is the last position at which every copy matched, or 0.
	VerifiedPosition change.Position `json:"verified_position"`
	// VerifiedAge is the time since that match.
	VerifiedAge time.Duration `json:"verified_age_nanoseconds"`
	// ScrubbedAt is the oldest storage read behind that match.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// OpenMismatchCount is the sum of that field over Copies.
	OpenMismatchCount int64        `json:"open_mismatch_count"`
	Copies            []CopyStatus `json:"copies"`
	Markers           MarkerStatus `json:"markers,omitzero"`
}

// MarkerStatus shows how far the primary has committed, whether or not capture keeps up.
type MarkerStatus struct {
	// CommittedAfter is a time of the server after which it committed the last periodic marker but one. A capture that
	// keeps up has logged that marker.
	CommittedAfter time.Time `json:"committed_after"`
	// Age is the time since the last periodic marker.
	Age time.Duration `json:"age_nanoseconds"`
}

// CopyStatus is the latest comparison of one copy with the primary.
type CopyStatus struct {
	Site     string          `json:"site"`
	Position change.Position `json:"position"`
	// IsUnreachable is true if the verifier cannot reach the copy's agent.
	IsUnreachable bool `json:"is_unreachable"`
	// IsConnected is true while messages from a replica's agent keep arriving, however long they are in transit.
	IsConnected bool `json:"is_connected"`
	IsCopying   bool `json:"is_copying"`
	IsInResync  bool `json:"is_in_resync"`
	// IsIndexComplete stays true while a checkpoint IsPendingBriefly.
	IsIndexComplete bool `json:"is_index_complete"`
	// Lag is the time between the primary's checkpoint at Position and its latest one.
	Lag time.Duration `json:"lag_nanoseconds"`
	// Verdict is pending instead of match while the copy is unreachable or silent.
	Verdict    verdict.Verdict `json:"verdict"`
	Reason     string          `json:"reason,omitempty"`
	ScrubbedAt time.Time       `json:"scrubbed_at,omitzero"`
	// OpenMismatchCount is the number of unrepaired mismatches of which this copy is the outlier.
	OpenMismatchCount int64 `json:"open_mismatch_count"`
	// DifferingRowCount is the number of keys at which this replica differs from the primary, also in a resync.
	DifferingRowCount int64 `json:"differing_row_count"`
}

// GetStatus returns the current status without blocking.
func (s *Service) GetStatus() Status {
	var status Status
	err := s.UseVerifier(context.Background(), func(_ context.Context, verifier *Verifier) error {
		status = verifier.getStatus()
		return nil
	})
	if err != nil {
		return Status{
			Verdict: verdict.Pending, Reason: err.Error(), IsPrimaryConnected: s.primaryContact.isConnected(time.Now()),
		}
	}
	return status
}

func (v *Verifier) getStatus() Status {
	current, _ := v.progress.Get()
	status := Status{
		IsActive: true, Verdict: verdict.Match, VerifiedPosition: current.lastMatch.Position,
		ScrubbedAt: current.lastMatch.ScrubbedAt,
	}
	if times, _ := v.markerTimes.Get(); !times.previous.IsZero() {
		status.Markers = MarkerStatus{CommittedAfter: times.previous, Age: time.Since(times.emittedAt)}
	}
	var reasons []string
	counts := v.service.ledger.GetCounts()
	for _, site := range v.state.Sites {
		copyStatus := v.describeCopy(site, current.copies[site])
		if sealedAt := current.copies[site].primarySealedAt; !sealedAt.IsZero() {
			copyStatus.Lag = max(0, current.copies[v.state.PrimarySite].primarySealedAt.Sub(sealedAt))
		}
		copyStatus.OpenMismatchCount, copyStatus.DifferingRowCount = counts.Mismatches[site], counts.Differences[site]
		if site == v.state.PrimarySite && copyStatus.OpenMismatchCount > 0 {
			copyStatus.Verdict, copyStatus.Reason = verdict.Mismatch, site+
				": the primary is the outlier; 'lagproof repair' names the remedy"
		}
		status.OpenMismatchCount += copyStatus.OpenMismatchCount
		status.Copies = append(status.Copies, copyStatus)
		status.Verdict = verdict.Combine(status.Verdict, copyStatus.Verdict)
		if copyStatus.Reason != "" && !slices.Contains(reasons, copyStatus.Reason) {
			reasons = append(reasons, copyStatus.Reason)
		}
	}
	status.Reason = strings.Join(reasons, "; ")
	if status.VerifiedPosition > 0 {
		status.VerifiedAge = time.Since(current.lastMatchTime)
	} else if status.Verdict == verdict.Match {
		status.Verdict, status.Reason = verdict.Pending, "the copies have not yet sealed a common checkpoint"
	}
	return status
}

func (v *Verifier) describeCopy(site string, current copyProgress) CopyStatus {
	status := CopyStatus{
		Site: site, Position: current.checkpoint.Position, Verdict: verdict.Pending,
		ScrubbedAt: current.checkpoint.ScrubbedAt,
	}
	status.IsUnreachable = site != v.state.PrimarySite && current.err != nil && rpc.GetCode(current.err) == ""
	status.IsConnected = current.err == nil && time.Since(current.receivedAt) < emptyBatchInterval+checkpointGracePeriod
	status.IsCopying, status.IsInResync, status.IsIndexComplete =
		current.isCopying, current.isInResync(), current.checkpoint.IsComplete || current.checkpoint.IsPendingBriefly
	switch {
	case current.decision.Verdict == verdict.Mismatch && !current.isCopying:
		status.Verdict, status.Reason = verdict.Mismatch, site+": differs from the primary"
	case current.err != nil:
		status.Reason = fmt.Sprintf("%s: %v", site, current.err)
	case current.isCopying:
		status.Reason = site + ": the initial copy is in progress"
	case current.comparedAt.IsZero():
		status.Reason = site + ": has sealed no checkpoint"
	case v.isSilent(current):
		status.Reason = fmt.Sprintf("%s: has sealed no checkpoint after position %d", site, status.Position)
	default:
		status.Verdict, status.Reason = current.decision.Verdict, current.decision.Reason
	}
	return status
}

func (v *Verifier) isSilent(current copyProgress) bool {
	return time.Since(current.comparedAt) > v.env.Config.Verify.CheckpointInterval+checkpointGracePeriod
}
