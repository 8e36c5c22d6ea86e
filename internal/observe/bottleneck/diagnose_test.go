package bottleneck

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/stage"
)

func newWorkerUsage(name stage.Name, site string, activity stage.Activity, meanCount float64) Usage {
	return Usage{stage.Account{Stage: name, Site: site, Activity: activity}, meanCount}
}

// newBackendUsage returns a goroutine that waits for one backend.
func newBackendUsage(name stage.Name, site string, activity stage.Activity) []Usage {
	return []Usage{
		newWorkerUsage(name, site, stage.WaitDatabase, 1),
		{stage.Account{Stage: name, Activity: activity, IsBackend: true}, 0.9},
	}
}

func TestEachMeasurementNamesItsStageAndCause(t *testing.T) {
	starvedApplier := []Usage{
		newWorkerUsage(stage.Apply, "", stage.WaitInput, 0.9), newWorkerUsage(stage.Apply, "", stage.Computing, 0.1),
	}
	starvedLoader := []Usage{
		newWorkerUsage(stage.Load, "", stage.WaitDatabase, 0.6), newWorkerUsage(stage.Transfer, "", stage.WaitNetwork, 3),
	}
	for _, test := range []struct {
		work           Work
		captureLag     float64
		agent, primary []Usage
		expectedCause  Cause
		expectedText   string
	}{
		{WorkApply, 9, starvedApplier, newBackendUsage(stage.Capture, "", stage.Computing),
			CauseProcessors, "capture is limited by the processors of PostgreSQL at source"},
		{WorkApply, 9, starvedApplier, []Usage{newWorkerUsage(stage.Capture, "", stage.WaitDatabase, 1)},
			CauseDatabase, "capture waits for PostgreSQL at source"},
		{WorkApply, 9, starvedApplier, []Usage{newWorkerUsage(stage.Capture, "", stage.Disk, 0.9)},
			CauseDisk, "capture waits for the disk of node source-0"},
		{WorkApply, 1, starvedApplier, []Usage{newWorkerUsage(stage.Transfer, "relay", stage.Sending, 1)},
			CauseLink, "transfer waits for the link to target"},
		{WorkApply, 0, starvedApplier, []Usage{newWorkerUsage(stage.Transfer, "target", stage.Disk, 1)},
			CauseDisk, "transfer waits for the disk of node source-0"},
		{WorkApply, 0, append(starvedApplier, newWorkerUsage(stage.Transfer, "", stage.Computing, 1)), nil,
			CauseProcessors, "transfer is limited by the processors of node target-0"},
		{WorkApply, 0, append(newBackendUsage(stage.Apply, "", stage.WaitStandby),
			newWorkerUsage(stage.Apply, "", stage.WaitOther, 3), newWorkerUsage(stage.Apply, "", stage.WaitOutput, 1)), nil,
			CauseStandby, "apply waits for the synchronous standby"},
		{WorkHash, 0, []Usage{newWorkerUsage(stage.Hashing, "", stage.Computing, 1)}, nil,
			CauseProcessors, "hashing is limited by the processors of node target-0"},
		{WorkLoad, 0, starvedLoader, []Usage{newWorkerUsage(stage.Transfer, "target", stage.WaitPacing, 4)},
			CausePacing, "transfer waits for its rate limit"},
		{WorkLoad, 0, starvedLoader, newBackendUsage(stage.Transfer, "target", stage.Disk),
			CauseDisk, "transfer waits for the disk of PostgreSQL at source"},
		{WorkLoad, 0, newBackendUsage(stage.Load, "", stage.Disk), []Usage{newWorkerUsage(stage.Transfer, "target", stage.Sending, 4)},
			CauseDisk, "load waits for the disk of PostgreSQL at target"},
		{WorkLoad, 0, starvedLoader, []Usage{newWorkerUsage(stage.Transfer, "target", stage.WaitDatabase, 0.6)},
			CauseLink, "transfer waits for the link to target"},
		{WorkLoad, 0, []Usage{newWorkerUsage(stage.Transfer, "", stage.WaitPacing, 7)}, nil,
			CausePacing, "transfer waits for its rate limit"},
		{WorkLoad, 0, newBackendUsage(stage.Apply, "", stage.Disk), nil, CauseDisk, "apply waits for the disk"},
		{WorkBuildIndexes, 0, newBackendUsage(stage.IndexBuild, "", stage.Computing), nil,
			CauseProcessors, "index build is limited by the processors of PostgreSQL at target"},
		{WorkResync, 0, newBackendUsage(stage.Repair, "", stage.Disk), []Usage{newWorkerUsage(stage.Repair, "target", stage.WaitNetwork, 1)},
			CauseDisk, "repair waits for the disk of PostgreSQL at target"},
	} {
		primary := Node{Name: "source-0", Site: "source", Report: Report{Usage: test.primary}}
		evidence := Evidence{
			Work: test.work, MaxLoaderCount: 4, LagSeconds: 10, CaptureLagSeconds: test.captureLag, PrimaryAgent: primary, LogStore: primary,
			Agent: Node{Name: "target-0", Site: "target", Report: Report{Usage: test.agent}},
		}
		result := Diagnose(evidence)
		require.Contains(t, result.Description, test.expectedText)
		require.Equal(t, test.expectedCause, result.Cause, test.expectedText)
		var stages []stage.Name
		for _, step := range ListSteps(evidence, result) {
			stages = append(stages, step.Stage)
		}
		require.Contains(t, stages, result.Stage)
	}
}

func TestRunQueueExplainsTheWaitForIdleBackends(t *testing.T) {
	for runQueueLength, expected := range map[float64]Cause{0.1: CauseDatabase, 2: CauseProcessors} {
		report := Report{Usage: []Usage{newWorkerUsage(stage.Scrub, "", stage.WaitDatabase, 4)}, RunQueueLength: runQueueLength}
		require.Equal(t, expected, Diagnose(Evidence{Work: WorkScrub, Agent: Node{Report: report}}).Cause)
	}
}

func TestRecentLockIsNotTakenForTheLink(t *testing.T) {
	report := Report{
		Usage: []Usage{
			newWorkerUsage(stage.Apply, "", stage.WaitInput, 0.7), newWorkerUsage(stage.Apply, "", stage.WaitDatabase, 0.3),
			{stage.Account{Stage: stage.Apply, Activity: stage.WaitLock, IsBackend: true}, 0.3},
		},
		LockHolders: map[stage.Name]stage.LockHolder{stage.Apply: {PID: 7, Description: "backend 7"}},
	}
	for _, evidence := range []Evidence{{LagSeconds: 2}, {LagSeconds: 60, HasError: true}} {
		evidence.Work, evidence.Agent.Report = WorkApply, report
		require.EqualValues(t, 7, Diagnose(evidence).BlockingPID)
	}
}

func TestNoBottleneckIsNamedWithoutMeasurements(t *testing.T) {
	for work := range firstStages {
		if work != WorkAwaitTransactions {
			require.Nil(t, Diagnose(Evidence{Work: work, LagSeconds: 10}))
		}
	}
}

func TestReplaySpeedGivesTheTrendAndTheTimeLeft(t *testing.T) {
	for speed, expected := range map[float64]Bottleneck{
		0.5: {Trend: TrendGrowing}, 1: {Trend: TrendSteady}, 3: {Trend: TrendFalling, RemainingSeconds: 30},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder, startTime := stage.NewRecorder(), time.Now()
			monitor := NewMonitor(recorder, func() time.Time {
				return startTime.Add(time.Duration(speed * float64(time.Since(startTime))))
			})
			go func() { _ = monitor.Run(t.Context()) }()
			_, worker := stage.StartWorker(stage.WithRecorder(t.Context(), recorder), stage.Apply)
			time.Sleep(time.Minute)
			worker.Set(stage.Disk)
			time.Sleep(usageSnapshotCount * snapshotInterval)

			result := Diagnose(Evidence{Work: WorkApply, LagSeconds: 60, Agent: Node{Report: monitor.GetReport()}})
			require.Equal(t, CauseDisk, result.Cause)
			require.Equal(t, expected.Trend, result.Trend)
			require.InDelta(t, expected.RemainingSeconds, result.RemainingSeconds, 0.01)
		})
	}
}
