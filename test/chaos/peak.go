package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/checker"
)

// A transaction of the peak load changes about 40 rows, which makes 120,000 changes/s.
const (
	peakLoadRate     = 3000
	peakBulkRowCount = 38
)

var peakClusterArguments = []string{
	"--var", "shipments=1000000", "--postgres-setting", "shared_buffers=1GB", "--postgres-setting", "max_wal_size=2GB",
}

// peakFaults kill the process of one node of each function.
var peakFaults = []fault{
	{kind: "kill", site: "onprem", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "kill", site: "onprem", role: roleStandby, options: []string{onlyProcessOption}},
	{kind: "kill", site: "cloud-b", role: roleAgent, options: []string{onlyProcessOption}},
	{kind: "kill", site: "onprem", role: roleGateway},
	{kind: "kill", site: "cloud-a", role: roleGateway},
	{kind: "kill", site: "onprem", role: roleCoordinator},
}

// generatePeakSchedule injects each of peakFaults alone, at the design point's write rate on one shard.
func generatePeakSchedule(seed uint64) schedule {
	return schedule{
		seed: seed, isPeakLoad: true, loadRate: peakLoadRate, recoveryTimeout: defaultRecoveryTimeout,
		steps: generateMeasuredSteps(seed, peakFaults, 5*time.Second),
	}
}

// checkPeakRun checks what needs no history: that a fault explains each client error, and that the source has each
// acknowledged write.
func (r *run) checkPeakRun(ctx context.Context) []checker.Violation {
	shard := r.endpoints.Shards[0]
	violations := checker.CheckClientErrors(&r.history, shard.Name)
	var requestIDs []int64
	for _, write := range r.history.Writes {
		if write.Outcome == workload.OutcomeAcknowledged {
			requestIDs = append(requestIDs, write.RequestID)
		}
	}
	lostCount := 0
	connection, err := pgx.Connect(ctx, shard.Copies[devcluster.SourceSite].DSN)
	if err == nil {
		defer func() { _ = connection.Close(ctx) }()
		err = connection.QueryRow(ctx,
			"SELECT count(*) FROM (SELECT unnest($1::bigint[]) EXCEPT SELECT request_id FROM scan_event) AS lost",
			requestIDs).Scan(&lostCount)
	}
	if err != nil || lostCount > 0 {
		description := fmt.Sprintf("the source lacks %d acknowledged writes (error %v)", lostCount, err)
		violations = append(violations, checker.Violation{Promise: checker.PromiseDurability, Description: description})
	}
	return violations
}
