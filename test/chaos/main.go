// Command chaos runs seeded fault schedules against local clusters under load, and checks each recorded
// history against lagproof's promises. It uses only the lagproof binary and SQL.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
)

const coresPerSchedule = 4

var generatorByFamily = map[string]func(seed uint64) schedule{
	"promotion": generatePromotionSchedule,
	"mixed":     generateMixedSchedule, "compound": generateCompoundSchedule, "storage": generateStorageSchedule,
	"standby":   generateStandbySchedule,
	"integrity": generateIntegritySchedule, "adoption": generateAdoptionSchedule, "slot": generateSlotSchedule,
	"measurement": newMeasurementGenerator(measuredFaults), "full-disk": newMeasurementGenerator(measuredFullDisks),
	"peak": generatePeakSchedule, "restore": generateRestoreSchedule,
	"commit": generateCommitSchedule, "fence": generateFenceSchedule, "capture": generateCaptureSchedule,
	"copy": generateCopySchedule, "large": generateLargeSchedule, "index": generateIndexSchedule,
	"divergence": generateDivergenceSchedule, "gap": generateGapSchedule, "follower": generateFollowerSchedule,
	"drain": generateDrainSchedule, "sequence": generateSequenceSchedule, "start": generateStartSchedule,
	"fill": generateFillSchedule, "objects": generateObjectsSchedule,
}

var familyNames = strings.Join(slices.Sorted(maps.Keys(generatorByFamily)), ", ")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "chaos", Short: "Check lagproof's promises under faults and load", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newPlantedCommand(), newBuildLoweredCommand(), newCheckCommand(), newSummarizeCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func getDefaultParallelism() int { return max(1, runtime.GOMAXPROCS(0)/coresPerSchedule) }

type runOptions struct {
	binaryPath          string
	resultsPath         string
	firstSeed           uint64
	scheduleCount       uint64
	parallelism         int
	family              string
	poolMode            string
	loadRate            float64
	postgresDirectories []string
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the schedules of consecutive seeds",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runSchedules(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.binaryPath, "binary", "bin/lagproof", "the lagproof binary under test")
	flags.StringVar(&options.resultsPath, "results", os.DevNull,
		"append each schedule's result to this `file`, as JSON lines")
	flags.Uint64Var(&options.firstSeed, "seed", 1, "the first seed")
	flags.Uint64Var(&options.scheduleCount, "count", 1, "number of schedules")
	flags.IntVar(&options.parallelism, "parallel", getDefaultParallelism(), "number of schedules that run at once")
	flags.StringVar(&options.family, "family", "mixed", "kind of schedule: "+familyNames)
	flags.StringVar(&options.poolMode, "pool-mode",
		"", "gateway.pool_mode (default: session for odd seeds, transaction for even ones)")
	flags.Float64Var(&options.loadRate, "rate", 0, "transactions per second (default: that of the family)")
	flags.StringArrayVar(&options.postgresDirectories, "postgres-bin", nil,
		"`[SITE:]DIRECTORY` of PostgreSQL's programs, as for dev up (default: the version that the seed selects)")
	return command
}

func runSchedules(ctx context.Context, options runOptions) error {
	generate, isKnown := generatorByFamily[options.family]
	if !isKnown {
		return fmt.Errorf("--family is %q; expected one of %s", options.family, familyNames)
	}
	resultsFile, err := os.OpenFile(options.resultsPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	var resultsMutex sync.Mutex
	var results []result
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, options.parallelism))
	for seed := options.firstSeed; seed < options.firstSeed+options.scheduleCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			plan := generate(seed).withPoolMode(options.poolMode)
			plan.loadRate = cmp.Or(options.loadRate, plan.loadRate)
			plan.postgresDirectories = options.postgresDirectories
			plan.usesNewPostgres = plan.usesNewPostgres && len(plan.postgresDirectories) == 0
			outcome, err := runSchedule(ctx, options.binaryPath, plan)
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			resultsMutex.Lock()
			defer resultsMutex.Unlock()
			results = append(results, outcome)
			printResult(os.Stdout, outcome)
			return json.NewEncoder(resultsFile).Encode(outcome)
		})
	}
	err = group.Wait()
	return errors.Join(err, resultsFile.Close(), printSummary(os.Stdout, results))
}

// withPoolMode sets gateway.pool_mode. If mode is empty, consecutive seeds alternate between the modes.
func (s schedule) withPoolMode(mode string) schedule {
	mode = cmp.Or(mode, []string{"transaction", "session"}[s.seed%2])
	s.settings = append(slices.Clip(s.settings), "gateway.pool_mode="+mode)
	return s
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check HISTORY_FILE",
		Short: "Check the saved history of a failed run again",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			content, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			var record history.History
			if err := json.Unmarshal(content, &record); err != nil {
				return err
			}
			violations, _ := checker.Check(&record)
			for _, violation := range violations {
				err = errors.Join(err, fmt.Errorf("%s: %s", violation.Promise, violation.Description))
			}
			return err
		},
	}
}

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "summarize",
		Short: "Summarize the result files on standard input, for example those of several machines",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			results, err := readResults(os.Stdin)
			if err != nil {
				return err
			}
			return printSummary(os.Stdout, results)
		},
	}
}
