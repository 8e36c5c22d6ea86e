package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/harness"
)

const (
	// plantedSeedCount is the number of ordinary schedules in which the checker must detect a bug.
	plantedSeedCount = 5
	// plantedRecoveryTimeout is short, because a cluster with a planted bug may never match.
	plantedRecoveryTimeout = 20 * time.Second
)

// plantedBug is an edit of the product's source that breaks one promise.
type plantedBug struct {
	// family is the kind of schedule that must detect it.
	family      string
	promise     checker.Promise
	description string
	edit        harness.SourceEdit
}

var plantedBugs = []plantedBug{
	{
		"standby", checker.PromiseDurability, "the fence makes commits skip the wait for the disk and the standby",
		harness.SourceEdit{
			File: "internal/schema/fence/shortcut.sql",
			Old:  "lagproof.is_evident_write()) THEN NULL",
			New:  "lagproof.is_evident_write()) THEN nullif(pg_catalog.set_config('synchronous_commit', 'off', true), 'off')::boolean",
		},
	},
	{
		"mixed", checker.PromisePrefix, "the applier commits a batch's rows before its position",
		harness.SourceEdit{
			File: "internal/apply/batch.go",
			Old:  "	if err := control.SwapPosition(",
			New:  "	_ = writer.executeSQL(p.ctx, \"COMMIT; BEGIN\")\n	if err := control.SwapPosition(",
		},
	},
	{
		"mixed", checker.PromiseFence, "an open fence also accepts older epochs",
		harness.SourceEdit{
			File: "internal/schema/fence/install.sql",
			Old:  "stamp = accepted_epoch::text",
			New:  "stamp <= accepted_epoch::text",
		},
	},
	{
		"mixed", checker.PromiseVerdicts, "the verdict compares only row counts",
		harness.SourceEdit{
			File: "internal/verify/verdict/verdict.go",
			Old:  "checkpoint.Root != reference.Root",
			New:  "checkpoint.Root.Count != reference.Root.Count",
		},
	},
	{
		"mixed", checker.PromiseNoGuess, "three matching copies out of four are a match",
		harness.SourceEdit{
			File: "internal/verify/verdict/verdict.go",
			Old:  "case len(pendingReasons) > 0:",
			New:  "case len(pendingReasons) > 0 && len(comparableSites) < 3:",
		},
	},
	{
		"commit", checker.PromiseDurability, "a gateway's proof lets the client suppress the warning of a cancelled commit",
		harness.SourceEdit{
			File: "internal/gateway/protocol/proof.go",
			Old:  "pg_catalog.set_config('client_min_messages', 'warning', true), ",
		},
	},
	{
		"fence", checker.PromiseDurability, "a close does not wait for the writers that the trigger's shortcut has admitted",
		harness.SourceEdit{File: "internal/schema/fence/transition.sql", Old: "PERFORM lagproof.drain_shortcut_writers();"},
	},
	{
		"capture", checker.PromisePrefix, "the walsender of a temporary slot loses updates",
		newUpdateLoss("copyWalSender"),
	},
	{"capture", checker.PromisePrefix, "SQL batches lose updates", newUpdateLoss("copyBatches")},
	{
		"copy", checker.PromisePrefix, "the copy forgets a row that an update has moved to a page that it has read",
		harness.SourceEdit{
			File: "internal/replica/backfill/follow.go",
			Old:  "if err != nil || len(absentKeys) == 0 {",
			New:  "if err != nil || len(absentKeys) >= 0 {",
		},
	},
}

func newUpdateLoss(readerKind string) harness.SourceEdit {
	const appendCall = "	if err := r.queue.appendMessage(ctx, message); err != nil {"
	return harness.SourceEdit{
		File: "internal/changelog/capture/reader.go", Old: appendCall,
		New: "	if r.kind == " + readerKind + " && message[0] == 'U' {\nreturn nil\n}\n" + appendCall,
	}
}

func newPlantedCommand() *cobra.Command {
	return &cobra.Command{
		Use: "planted [PROMISE|FAMILY]...",
		Short: "Build lagproof with a bug against each promise, and require that the checker detects it; " +
			"run it in the repository's root",
		RunE: func(command *cobra.Command, selection []string) error {
			var group errgroup.Group
			group.SetLimit(getDefaultParallelism())
			for _, bug := range plantedBugs {
				if len(selection) == 0 || slices.Contains(selection, string(bug.promise)) ||
					slices.Contains(selection, bug.family) {
					group.Go(func() error { return bug.requireDetection(command.Context()) })
				}
			}
			return group.Wait()
		},
	}
}

func (b plantedBug) requireDetection(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "lagproof-planted-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	binaryPath, err := harness.BuildBinary(ctx, directory, b.edit)
	if err != nil {
		return err
	}
	for seed := uint64(1); seed <= plantedSeedCount; seed++ {
		plan := generatorByFamily[b.family](seed)
		plan.recoveryTimeout = plantedRecoveryTimeout
		outcome, err := runSchedule(ctx, binaryPath, plan)
		if err = errors.Join(err, os.RemoveAll(outcome.Directory)); err != nil {
			return err
		}
		for _, violation := range outcome.Violations {
			if violation.Promise == b.promise {
				fmt.Printf("%s: %s\n  detected with seed %d: %s\n",
					b.promise, b.description, seed, violation.Description)
				return nil
			}
		}
	}
	return fmt.Errorf("%s: %s: not detected in %d schedules", b.promise, b.description, plantedSeedCount)
}
