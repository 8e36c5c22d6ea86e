package main

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/platform/host"
)

// Stages of a cutover at which faults can begin.
const (
	stageStarted  = "started"
	stageFenced   = "fenced"
	stageSwitched = "switched"
)

const (
	actionTimeout = 3 * time.Second
	// stagedCutoverTimeout lets a cutover wait out the recovery from the previous step.
	stagedCutoverTimeout = 10 * time.Second
	// cutoverLinkDelay lengthens each round trip of a staged cutover, so that a fault can fall between two.
	cutoverLinkDelay = 40 * time.Millisecond
)

// stageConditions are true on a source shard once the cutover has reached the stage.
var stageConditions = map[string]string{
	stageStarted:  "SELECT true",
	stageFenced:   "SELECT mode <> 'open' FROM lagproof.fence",
	stageSwitched: "SELECT state <> 'primary' FROM lagproof.position",
}

// requiredActions end the run if they fail.
var requiredActions = map[string]func(*run, context.Context) error{
	actionProbeCommits:               (*run).probeCommits,
	actionAddDeferredTrigger:         (*run).addDeferredTrigger,
	actionRequiredCutover:            (*run).requireCutover,
	actionMatchDuringOpenTransaction: (*run).matchDuringOpenTransaction,
	actionCompareIndexes:             (*run).waitForEqualIndexes,
	actionCutoverAfterIndexBuild:     (*run).cutOverAfterIndexBuild,
	actionRequiredRehearsal:          (*run).requireRehearsal,
	actionCorruptLoad:                (*run).corruptLoad,
	actionRollback: func(r *run, ctx context.Context) error {
		return errors.Join(r.requireCutover(ctx), r.requireCutover(ctx))
	},
}

func (r *run) runStep(ctx context.Context, planned step) error {
	if planned.damage != nil {
		return r.runDamageStep(ctx, *planned.damage)
	}
	if planned.primaryRestore != nil {
		return r.restorePrimary(ctx, *planned.primaryRestore)
	}
	if planned.restoration != nil {
		return r.restoreAndAdopt(ctx, []restoration{*planned.restoration}, planned)
	}
	if planned.activity != "" {
		defer r.startActivity(ctx, planned.activity)()
	}
	if planned.gap != nil {
		return r.runGap(ctx, *planned.gap)
	}
	if planned.massCorruption != "" {
		return r.runMassCorruption(ctx, planned)
	}
	var group errgroup.Group
	if planned.cutoverStage != "" {
		if err := r.startStagedCutover(ctx, &group, planned.cutoverStage); err != nil {
			return err
		}
	}
	for _, fault := range planned.faults {
		group.Go(func() error { return r.runFault(ctx, fault) })
	}
	if planned.changesCatalog {
		r.changeCatalog(ctx)
	}
	if planned.action != "" && planned.cutoverStage == "" {
		_ = host.Sleep(ctx, planned.actionDelay) // The action reports a canceled ctx.
		r.sleepUpTo(ctx, 200*time.Millisecond)
		switch planned.action {
		case actionVerify:
			r.runVerify(ctx, actionTimeout)
		case actionAdopt:
			r.runAdoption(ctx, actionTimeout)
		case actionScrub:
			r.runCommand(ctx, "scrub", "--timeout", r.schedule.recoveryTimeout.String())
		case actionCorrupt:
			r.corruptReplica(ctx)
		case actionCutover:
			r.runCutover(ctx, actionTimeout)
		case actionLongCutover:
			r.runCutover(ctx, stagedCutoverTimeout)
		case actionRehearse:
			r.rehearseCutover(ctx, stagedCutoverTimeout)
		default:
			group.Go(func() error { return requiredActions[planned.action](r, ctx) })
		}
	}
	if err := group.Wait(); err != nil || planned.action != actionCutover && planned.action != actionLongCutover {
		return err
	}
	err := r.runDev(ctx, "fault", "heal")
	r.pollStatus(ctx)
	return err
}

// startStagedCutover starts a cutover in group, and returns shortly after it has reached stage or ended.
func (r *run) startStagedCutover(ctx context.Context, group *errgroup.Group, stage string) error {
	sourceSite := r.getPrimarySite()
	if err := r.runDev(ctx, "fault", "delay", sourceSite, cutoverLinkDelay.String()); err != nil {
		return err
	}
	connection, err := pgx.Connect(ctx, chooseItem(r.random, r.endpoints.Shards...).Copies[sourceSite].DSN)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	stageCtx, cancel := context.WithCancel(ctx)
	group.Go(func() error {
		defer cancel()
		r.runCutover(ctx, stagedCutoverTimeout)
		return nil
	})
	for isReached := false; !isReached && host.Sleep(stageCtx, 3*time.Millisecond) == nil; {
		if err := connection.QueryRow(ctx, stageConditions[stage]).Scan(&isReached); err != nil {
			return err
		}
	}
	if stage != stageSwitched {
		r.sleepUpTo(ctx, 4*cutoverLinkDelay)
	}
	return nil
}

func (r *run) sleepUpTo(ctx context.Context, limit time.Duration) {
	_ = host.Sleep(ctx, chooseDuration(r.random, limit))
}
