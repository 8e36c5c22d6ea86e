package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	measurementLoadRate   = 1000
	measuredFaultDuration = 3 * time.Second
)

// recovery measures the effect of one fault on a matching cluster, for the clients of the primary site's gateway.
type recovery struct {
	Fault string `json:"fault"`
	// Stall is the longest time without an acknowledgement on a shard, and StallAfterRemoval the longest that
	// remained once the fault was removed.
	Stall             time.Duration `json:"stall_nanoseconds"`
	StallAfterRemoval time.Duration `json:"stall_after_removal_nanoseconds"`
	// TimeToMatch lasts from the removal of the fault until `verify` succeeds.
	TimeToMatch      time.Duration `json:"time_to_match_nanoseconds"`
	FailedWriteCount int           `json:"failed_writes"`
	// TimeToVerdict lasts from the removal of the fault until every shard has logged a match of any checkpoint, and
	// VerdictGap is the longest time without one.
	TimeToVerdict time.Duration `json:"time_to_verdict_nanoseconds"`
	VerdictGap    time.Duration `json:"verdict_gap_nanoseconds"`
	// ChangeRate is the number of rows per second that all clients changed from the fault to the match.
	ChangeRate float64 `json:"changes_per_second"`

	startedAt, removedAt, matchedAt time.Time
}

// measuredFaults hit the source site, which is the primary, and a region.
var measuredFaults = []fault{
	{kind: "kill", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "pause", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "wipe", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "rewind", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "damage", site: "onprem", role: roleAgent},
	{kind: "kill", site: "onprem", role: roleStandby, options: []string{onlyProcessOption}},
	{kind: "kill", site: "onprem", role: roleStandby},
	{kind: "kill", site: "onprem", role: roleAgent},
	{kind: "wipe", site: "onprem", role: roleAgent},
	{kind: "failover", site: "onprem", role: roleAgent},
	{kind: "reload", site: "onprem", role: roleAgent},
	{kind: "kill", site: "onprem", role: roleGateway},
	{kind: "kill", site: "cloud-a", role: roleGateway},
	{kind: "kill", site: "onprem", role: roleCoordinator},
	{kind: "wipe", site: "cloud-a", role: roleCoordinator},
	{kind: "kill", site: "cloud-b", role: roleAgent},
	{kind: "pause", site: "cloud-b", role: roleAgent},
	{kind: "rewind", site: "cloud-b", role: roleAgent},
	{kind: "wipe", site: "cloud-b", role: roleAgent},
	{kind: "failover", site: "cloud-a", role: roleAgent},
	{kind: "partition", site: "onprem"},
	{kind: "stall", site: "onprem"},
	{kind: "partition", site: "cloud-b"},
	{kind: "stall", site: "cloud-b", options: []string{"--direction=out"}},
	{kind: "flap", site: "cloud-b"},
}

// measuredFullDisks are apart from measuredFaults, because they put every disk of the cluster in memory.
var measuredFullDisks = []fault{
	{kind: "fill", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "fill", site: "onprem", role: roleAgent, options: []string{onlyDatabaseOption}},
	{kind: "fill", site: "onprem", role: roleStandby, options: []string{onlyProcessOption}},
	{kind: "fill", site: "onprem", role: roleGateway},
	{kind: "fill", site: "onprem", role: roleCoordinator},
	{kind: "fill", site: "cloud-b", role: roleAgent},
}

// newMeasurementGenerator injects each of faults alone, into a matching cluster with default settings.
func newMeasurementGenerator(faults []fault) func(seed uint64) schedule {
	return func(seed uint64) schedule {
		return schedule{
			seed: seed, loadRate: measurementLoadRate, recoveryTimeout: defaultRecoveryTimeout,
			steps: generateMeasuredSteps(seed, faults, measuredFaultDuration),
		}
	}
}

func generateMeasuredSteps(seed uint64, faults []fault, duration time.Duration) []step {
	steps := []step{{waitsForMatch: true}, {waitsForMatch: true}}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, index := range random.Perm(len(faults)) {
		measured := faults[index]
		measured.duration, measured.seed = duration, random.Uint64()
		steps = append(steps, step{faults: []fault{measured}, waitsForMatch: true, isMeasured: true})
	}
	return steps
}

func (r *run) measureRecovery(planned fault, primarySite string, startedAt, matchedAt time.Time) {
	r.updateHistory(func(h *history.History) {
		removedAt := h.Faults[len(h.Faults)-1].RecoveredAt
		measured := recovery{
			Fault: classifyFault(planned, primarySite), TimeToMatch: matchedAt.Sub(removedAt),
			startedAt: startedAt, removedAt: removedAt, matchedAt: matchedAt,
		}
		lastAcknowledgedAt := map[string]time.Time{}
		for _, write := range h.Writes {
			if write.FinishedAt.After(startedAt) && write.FinishedAt.Before(matchedAt) {
				measured.ChangeRate += float64(write.ChangeCount) / matchedAt.Sub(startedAt).Seconds()
			}
			if write.Route != getGatewayName(primarySite) || write.Epoch != 0 || write.FinishedAt.Before(startedAt) {
				continue
			}
			if write.Outcome != workload.OutcomeAcknowledged {
				measured.FailedWriteCount++
				continue
			}
			gap := min(write.FinishedAt.Sub(lastAcknowledgedAt[write.Shard]), write.FinishedAt.Sub(startedAt))
			measured.Stall = max(measured.Stall, gap)
			measured.StallAfterRemoval = max(measured.StallAfterRemoval, min(gap, write.FinishedAt.Sub(removedAt)))
			lastAcknowledgedAt[write.Shard] = write.FinishedAt
		}
		r.recoveries = append(r.recoveries, measured)
	})
}

// measureVerdictGaps completes the recoveries from the verdicts in the nodes' logs.
func (r *run) measureVerdictGaps() {
	matches := slices.DeleteFunc(slices.Clone(r.history.Verdicts), func(verdict history.Verdict) bool {
		return verdict.Verdict != history.VerdictMatch || verdict.Origin == originStatus
	})
	slices.SortFunc(matches, func(a, b history.Verdict) int { return a.At.Compare(b.At) })
	previousAtByShard := map[string]time.Time{}
	for _, match := range matches {
		previousAt := previousAtByShard[match.Shard]
		previousAtByShard[match.Shard] = match.At
		for index := range r.recoveries {
			measured := &r.recoveries[index]
			if match.At.After(measured.startedAt) && !match.At.After(measured.matchedAt) {
				measured.VerdictGap = max(measured.VerdictGap, match.At.Sub(previousAt))
			}
			if match.At.After(measured.removedAt) && previousAt.Before(measured.removedAt) {
				measured.TimeToVerdict = max(measured.TimeToVerdict, match.At.Sub(measured.removedAt))
			}
		}
	}
}

// classifyFault names a fault by its kind and by the function of its target.
func classifyFault(planned fault, primarySite string) string {
	side := "replica"
	if planned.site == primarySite {
		side = "primary"
	}
	switch planned.role {
	case "":
		return fmt.Sprintf("%s site: %s", side, planned.kind)
	case roleCoordinator:
		return "coordinator: " + planned.kind
	default:
		return strings.Join(append([]string{side, planned.role + ":", planned.kind}, planned.options...), " ")
	}
}

// waitForWrites waits until both loads have had a new transaction acknowledged on every shard.
func (r *run) waitForWrites(ctx context.Context) error {
	startedAt := time.Now()
	isWritable, seenCount := map[string]bool{}, 0
	for len(isWritable) < len(r.endpoints.Shards)*len(devcluster.SitesWithStandby) {
		if host.Sleep(ctx, 50*time.Millisecond) != nil || time.Since(startedAt) > r.schedule.recoveryTimeout {
			return fmt.Errorf("writes did not resume within %s without faults, except %v",
				r.schedule.recoveryTimeout, isWritable)
		}
		r.updateHistory(func(h *history.History) {
			newWrites := h.Writes[seenCount:]
			seenCount = len(h.Writes)
			for _, write := range newWrites {
				if write.Epoch == 0 && write.Style == "" && write.Outcome == workload.OutcomeAcknowledged &&
					write.SentAt.After(startedAt) {
					isWritable[write.Shard+" through "+write.Route] = true
				}
			}
		})
	}
	return nil
}
