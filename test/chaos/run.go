package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const (
	shipmentCount = 1600
	documentCount = 100
)

// run executes one schedule on its own cluster.
type run struct {
	schedule   schedule
	binaryPath string
	directory  string
	endpoints  devcluster.Endpoints
	timeline   *log.Logger
	// random belongs to the goroutine that runs the steps.
	random *rand.Rand

	// epoch is the latest one that `status` has reported.
	epoch                atomic.Int64
	lastStampedRequestID atomic.Int64
	recoveries           []recovery
	catalogChangeCount   int
	acknowledgedChanges  []acknowledgedChange
	// unadoptedNodes has the name of each agent whose database is a seed, and so not yet fenced.
	unadoptedNodes sync.Map
	// followTimes has, by agent, the times from which its server was a standby of the primary.
	followTimes map[string][]time.Time
	// temporarySlots maps each temporary slot that observeReaders has seen to the type of its backend.
	temporarySlots sync.Map
	// repairCountsBySite has what the last checkFill saw.
	repairCountsBySite map[string]repairCounts
	// coverage counts what steps and logs have shown directly.
	coverage checker.Coverage
	// losses are the violations that steps have seen directly.
	losses []checker.Violation

	historyMutex sync.Mutex
	history      history.History
	// unrelatedDiskPaths are the lost disks that held an unrelated database.
	unrelatedDiskPaths []string
	ticketReceipts     []ticketReceipt
	objects            objectLedger
}

// result is the outcome of one schedule.
type result struct {
	Seed       uint64              `json:"seed"`
	Seconds    float64             `json:"seconds"`
	FaultCount int                 `json:"faults"`
	Violations []checker.Violation `json:"violations"`
	Coverage   checker.Coverage    `json:"coverage"`
	Recoveries []recovery          `json:"recoveries"`
	// Directory holds the timeline, history and logs of a run with violations.
	Directory string `json:"directory,omitempty"`
}

func (r *run) logf(format string, arguments ...any) { r.timeline.Printf(format, arguments...) }

func (r *run) recordLoss(format string, arguments ...any) {
	r.logf("loss: "+format, arguments...)
	r.losses = append(r.losses, checker.Violation{
		Promise: checker.PromiseDurability, Description: fmt.Sprintf(format, arguments...),
	})
}

func (r *run) updateHistory(modify func(*history.History)) {
	r.historyMutex.Lock()
	defer r.historyMutex.Unlock()
	modify(&r.history)
}

// runSchedule runs plan against the lagproof binary at binaryPath and checks its history. An error means that
// the cluster could not be set up or removed.
func runSchedule(ctx context.Context, binaryPath string, plan schedule) (result, error) {
	directory, err := os.MkdirTemp("", fmt.Sprintf("lagproof-chaos-%d-", plan.seed))
	if err != nil {
		return result{}, err
	}
	timelineFile, err := os.OpenFile(filepath.Join(directory, "timeline.log"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return result{}, err
	}
	r := &run{
		schedule: plan, binaryPath: binaryPath, directory: directory,
		timeline: log.New(timelineFile, "", log.Ltime|log.Lmicroseconds|log.LUTC),
		random:   rand.New(rand.NewPCG(0, plan.seed)),
		coverage: checker.Coverage{}, followTimes: map[string][]time.Time{}, repairCountsBySite: map[string]repairCounts{},
	}
	r.epoch.Store(1)
	r.history.FenceTimes = map[string]time.Time{}
	var outcome result
	if err = r.startCluster(ctx); err == nil {
		if len(plan.siteLosses) > 0 {
			outcome = r.runAndCheckPromotions(ctx)
		} else {
			outcome = r.runAndCheck(ctx)
		}
		err = r.runDev(context.WithoutCancel(ctx), "down")
	}
	removedPath := directory
	if len(outcome.Violations) > 0 && ctx.Err() == nil {
		outcome.Directory, removedPath = directory, devcluster.GetNodeDirectory(directory, "")
		err = errors.Join(err, saveHistory(filepath.Join(directory, historyFileName), &r.history))
	}
	return outcome, errors.Join(err, ctx.Err(), timelineFile.Close(), os.RemoveAll(removedPath))
}

func (r *run) startCluster(ctx context.Context) (err error) {
	scriptPath := filepath.Join(r.directory, "init.sql")
	script := workload.FreightSchema + history.LabelClientsSQL + history.CreateChargeTableSQL + r.schedule.setupSQL
	if r.schedule.hasArchive {
		script += createArchiveSQL + createRolesSQL
	}
	if err := os.WriteFile(scriptPath, []byte(script), 0o600); err != nil {
		return err
	}
	arguments := []string{
		"--record-history", "--init-sql", scriptPath, "--shards", strconv.Itoa(r.schedule.getShardCount()),
		"--var", fmt.Sprint("shipments=", shipmentCount), "--var", fmt.Sprint("documents=", documentCount),
		"--initdb-argument=--wal-segsize=4", "--postgres-setting", "shared_buffers=32MB",
		"--postgres-setting", "logical_decoding_work_mem=64kB",
		"--set", "cutover.allow_direct_writers=true",
	}
	if r.schedule.isPeakLoad {
		arguments = peakClusterArguments
	}
	arguments = append([]string{"up", "--log-level", "debug", "--owner-pid", strconv.Itoa(os.Getpid())}, arguments...)
	if r.schedule.hasFault(fault.fillsDisk) {
		arguments = append(arguments, "--tmpfs")
	}
	for _, setting := range r.schedule.settings {
		arguments = append(arguments, "--set", setting)
	}
	if binDirectory := r.getNewPostgresDirectory(); binDirectory != "" {
		arguments = append(arguments, "--postgres-bin", binDirectory)
	}
	for _, directory := range r.schedule.postgresDirectories {
		arguments = append(arguments, "--postgres-bin", directory)
	}
	r.logf("dev %q", arguments)
	if err := r.runDev(ctx, arguments...); err != nil {
		return err
	}
	r.endpoints, err = devcluster.ReadEndpoints(r.directory)
	return err
}

func (r *run) runAndCheck(ctx context.Context) result {
	startedAt := time.Now()
	outcome := result{Seed: r.schedule.seed}
	runErr := r.runSteps(ctx)
	if runErr == nil {
		runErr = r.waitForMatch(ctx)
	}
	if runErr != nil {
		r.logf("failed: %v\n%s", runErr, r.runCommand(ctx, "status", "--json").Stdout)
	}
	r.history.HasConverged = runErr == nil
	collectErr := r.collectHistory(ctx)
	switch {
	case collectErr != nil:
	case r.schedule.isPeakLoad:
		outcome.Violations = r.checkPeakRun(ctx)
	default:
		outcome.Violations, outcome.Coverage = checker.Check(&r.history)
		maps.Copy(outcome.Coverage, r.coverage)
		for _, backendType := range r.temporarySlots.Range {
			outcome.Coverage[fmt.Sprint("temporary slots read by a ", backendType)]++
		}
	}
	outcome.Violations = append(outcome.Violations, r.losses...)
	r.measureVerdictGaps()
	addViolation := func(promise checker.Promise, err error) {
		if err != nil {
			outcome.Violations = append(outcome.Violations, checker.Violation{
				Promise: promise, Description: err.Error(),
			})
		}
	}
	if runErr == nil && collectErr == nil {
		addViolation(checker.PromiseVerdicts, r.compareStoredRows(ctx))
	}
	addViolation(checker.PromiseRecovery, errors.Join(runErr, collectErr))
	for _, crash := range harness.FindCrashes(r.directory) {
		addViolation(checker.PromiseRecovery, errors.New(crash))
	}
	outcome.Seconds, outcome.FaultCount, outcome.Recoveries =
		time.Since(startedAt).Seconds(), len(r.history.Faults), r.recoveries
	return outcome
}

// runSteps runs the migration under load. Except at peak load, it ends with a cutover and writes that must succeed.
func (r *run) runSteps(ctx context.Context) (err error) {
	stopClients := r.startClients(ctx)
	defer func() { err = errors.Join(err, stopClients()) }()
	if r.schedule.backgroundActivity != "" {
		defer r.startActivity(ctx, r.schedule.backgroundActivity)()
	}
	if err := r.startMigration(ctx); err != nil {
		return err
	}
	defer r.observeFences(ctx)()
	for _, planned := range r.schedule.steps {
		startedAt, primarySite := time.Now(), r.getPrimarySite()
		if err := r.runStep(ctx, planned); err != nil {
			return err
		}
		if planned.waitsForMatch {
			if err := r.waitForMatch(ctx); err != nil {
				return err
			}
			matchedAt := time.Now()
			if err := r.waitForWrites(ctx); err != nil {
				return err
			}
			if err := r.checkState(ctx); err != nil {
				return err
			}
			if planned.isMeasured {
				r.measureRecovery(planned.faults[0], primarySite, startedAt, matchedAt)
			}
		}
	}
	if err := r.waitForMatch(ctx); err != nil {
		return err
	}
	if r.schedule.isPeakLoad {
		return nil
	}
	if err := r.requireCutover(ctx); err != nil {
		return err
	}
	return errors.Join(r.checkState(ctx), r.waitForWrites(ctx))
}

// checkState checks what the recorded WAL does not cover.
func (r *run) checkState(ctx context.Context) error {
	r.checkCatalogChanges(ctx)
	if r.schedule.checkState == nil {
		return nil
	}
	return r.schedule.checkState(r, ctx)
}
