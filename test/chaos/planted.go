package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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
	falseMatchText         = "reported a match"
)

// plantedBug is an edit of the product's source that breaks one promise.
type plantedBug struct {
	// family is the kind of schedule that must detect it.
	family      string
	promise     checker.Promise
	description string
	edit        harness.SourceEdit
	// furtherEdits disable what would otherwise catch the bug.
	furtherEdits []harness.SourceEdit
	// requiredText is in the violation that detects the bug, and forbiddenText, if set, in no violation.
	requiredText, forbiddenText string
}

func (b plantedBug) listEdits() []harness.SourceEdit {
	return append([]harness.SourceEdit{b.edit}, b.furtherEdits...)
}

var plantedBugs = []plantedBug{
	{
		family: "standby", promise: checker.PromiseDurability, description: "the fence makes commits skip the wait for the disk and the standby",
		edit: harness.SourceEdit{
			File: "internal/schema/fence/shortcut.sql",
			Old:  "lagproof.is_evident_write()) THEN NULL",
			New:  "lagproof.is_evident_write()) THEN nullif(pg_catalog.set_config('synchronous_commit', 'off', true), 'off')::boolean",
		},
	},
	{
		family: "mixed", promise: checker.PromisePrefix, description: "the applier commits a batch's rows before its position",
		edit: harness.SourceEdit{
			File: "internal/apply/batch.go",
			Old:  "	if err := control.SwapPosition(",
			New:  "	_ = writer.executeSQL(p.ctx, \"COMMIT; BEGIN\")\n	if err := control.SwapPosition(",
		},
	},
	{
		family: "mixed", promise: checker.PromiseFence, description: "an open fence also accepts older epochs",
		edit: harness.SourceEdit{
			File: "internal/schema/fence/install.sql",
			Old:  "stamp = accepted_epoch::text",
			New:  "stamp <= accepted_epoch::text",
		},
	},
	{
		family: "mixed", promise: checker.PromiseVerdicts, description: "the verdict compares only row counts",
		edit: harness.SourceEdit{
			File: "internal/verify/verdict/verdict.go",
			Old:  "checkpoint.Root != reference.Root",
			New:  "checkpoint.Root.Count != reference.Root.Count",
		},
	},
	{
		family: "mixed", promise: checker.PromiseNoGuess, description: "three matching copies out of four are a match",
		edit: harness.SourceEdit{
			File: "internal/verify/verdict/verdict.go",
			Old:  "case len(pendingReasons) > 0:",
			New:  "case len(pendingReasons) > 0 && len(comparableSites) < 3:",
		},
	},
	{
		family: "commit", promise: checker.PromiseDurability, description: "a gateway's proof lets the client suppress the warning of a cancelled commit",
		edit: harness.SourceEdit{
			File: "internal/gateway/protocol/proof.go",
			Old:  "pg_catalog.set_config('client_min_messages', 'warning', true), ",
		},
	},
	{
		family: "fence", promise: checker.PromiseDurability, description: "a close does not wait for the writers that the trigger's shortcut has admitted",
		edit: harness.SourceEdit{File: "internal/schema/fence/transition.sql", Old: "PERFORM lagproof.drain_shortcut_writers();"},
	},
	{
		family: "capture", promise: checker.PromisePrefix, description: "the walsender of a temporary slot loses updates",
		edit: newUpdateLoss("copyWalSender"),
	},
	{family: "capture", promise: checker.PromisePrefix, description: "SQL batches lose updates", edit: newUpdateLoss("copyBatches")},
	{
		family: "copy", promise: checker.PromisePrefix, description: "the copy forgets a row that an update has moved to a page that it has read",
		edit: harness.SourceEdit{
			File: "internal/replica/backfill/follow.go",
			Old:  "if err != nil || len(absentKeys) == 0 {",
			New:  "if err != nil || len(absentKeys) >= 0 {",
		},
	},
	{
		family: "divergence", promise: checker.PromisePrefix, description: "the copy's reader misses rows, which must never give a match",
		edit: missedRowEdit, forbiddenText: falseMatchText,
	},
	{
		family: "divergence", promise: checker.PromiseVerdicts, description: "the primary's digests trust a read that has missed rows",
		edit: missedRowEdit, requiredText: falseMatchText, furtherEdits: []harness.SourceEdit{{
			File: "internal/verify/scrub/copy_read.go",
			Old:  "storedCount != int64(r.chunk.GetRowCount())", New: "storedCount < 0",
		}},
	},
	{
		family: "large", promise: checker.PromisePrefix, description: "a replica commits the parts of an open transaction",
		edit: harness.SourceEdit{
			File: "internal/apply/speculation.go", Old: `beginSpeculationSQL = "BEGIN; `, New: `beginSpeculationSQL = "`,
		},
		furtherEdits: loweredThresholds,
	},
	{
		family: "index", promise: checker.PromiseRecovery, description: "a replica leaves a large index empty",
		edit: harness.SourceEdit{
			File: "internal/schema/ddl/pending_indexes.go", Old: "	err := rebuildIndex(ctx, conn, oid)\n", New: "var err error\n",
		},
		furtherEdits: loweredThresholds,
	},
	{
		family: "gap", promise: checker.PromiseDurability, description: "unproven rows do not block a cutover",
		edit: harness.SourceEdit{File: "internal/schema/unproven.go", Old: "len(tables) == 0", New: "len(tables) >= 0"},
	},
	{
		family: "gap", promise: checker.PromiseDurability, description: "repair saves only some of the rows that it replaces",
		edit: harness.SourceEdit{
			File: "internal/apply/quarantine.go", Old: `deleteSQL+" RETURNING ARRAY["+texts+"]::text[]"`,
			New: `deleteSQL+" RETURNING CASE WHEN random() < 0.9 THEN ARRAY["+texts+"]::text[] ELSE array_fill(''::text, ARRAY["+fmt.Sprint(len(t.columns))+"]) END"`,
		},
	},
}

// missedRowEdit omits a row from each chunk of table charge, whose rows have 118 bytes.
var missedRowEdit = harness.SourceEdit{
	File: "internal/replica/backfill/donor_read.go", Old: "	w.hashRow(row)\n",
	New: "if w.byteCount/200 == 50 && len(row) == 118 {\nw.byteCount += 200\nreturn len(row), nil\n}\nw.hashRow(row)\n",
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
	binaryPath, err := harness.BuildBinary(ctx, directory, b.listEdits()...)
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
			if b.forbiddenText != "" && strings.Contains(violation.Description, b.forbiddenText) {
				return fmt.Errorf("%s: with seed %d: %s", b.description, seed, violation.Description)
			}
		}
		for _, violation := range outcome.Violations {
			if violation.Promise == b.promise && strings.Contains(violation.Description, b.requiredText) {
				fmt.Printf("%s: %s\n  detected with seed %d: %s\n",
					b.promise, b.description, seed, violation.Description)
				return nil
			}
		}
	}
	return fmt.Errorf("%s: %s: not detected in %d schedules", b.promise, b.description, plantedSeedCount)
}
