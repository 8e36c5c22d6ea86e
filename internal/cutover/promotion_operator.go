package cutover

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

// PromotionOptions are the operator's choices for a promotion.
type PromotionOptions struct {
	TargetSite       string
	SequenceMargin   int64
	AllowsUnverified bool
}

// PreviewPromotion changes nothing. The preview has no shards if the target is already the primary.
func (o *Operator) PreviewPromotion(ctx context.Context, options PromotionOptions) (PromotionPreview, error) {
	state, err := o.readPromotionState(ctx, options.TargetSite)
	if err != nil || state.PrimarySite == options.TargetSite {
		return PromotionPreview{}, err
	}
	conditions := make(chan []readiness.Condition, 1)
	go func() { conditions <- o.ListConditions(ctx) }()
	preview := o.previewPromotion(ctx, state, options)
	var targetConditions []readiness.Condition
	for _, condition := range <-conditions {
		if condition.Site == options.TargetSite {
			targetConditions = append(targetConditions, condition)
		}
	}
	preview.Warnings = append(preview.Warnings, readiness.FormatLines(targetConditions)...)
	return preview, nil
}

// Promote makes the target the primary without the present one, and returns once every shard accepts writes.
// It begins no attempt after deadline. An error with code rpc.CodeRefused means that the primary is unchanged.
func (o *Operator) Promote(ctx context.Context, options PromotionOptions, deadline time.Time) (Outcome, error) {
	completionContext, cancel := newCompletionContext(ctx)
	defer cancel()
	for {
		state, err := o.readPromotionState(ctx, options.TargetSite)
		if err != nil {
			return Outcome{}, err
		}
		outcome := newOutcome(state)
		if state.PrimarySite != options.TargetSite {
			if outcome, err = o.attemptPromotion(ctx, completionContext, state, options, deadline); err != nil {
				return outcome, err
			}
		}
		if outcome.PrimarySite == options.TargetSite {
			return outcome, o.waitForCompletion(completionContext, outcome, deadline)
		}
		message := outcome.describeAbort()
		if !outcome.permitsRetry() || time.Until(deadline) < minAttemptDelay ||
			host.Sleep(ctx, minAttemptDelay) != nil {
			return outcome, rpc.Errorf(rpc.CodeRefused, "%s", message)
		}
		o.ReportProgress(message)
	}
}

// readPromotionState returns a state in which targetSite is the primary or a replica, and no attempt is undecided.
// It gives the coordinator time to elect a leader, and to abort the attempt of an interrupted command.
func (o *Operator) readPromotionState(ctx context.Context, targetSite string) (state topology.State, err error) {
	if err := o.checkSiteName(targetSite); err != nil {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	err = retryUntilDone(ctx, func(ctx context.Context) (err error) {
		if state, err = o.Topology.Read(ctx); err != nil {
			return fmt.Errorf(
				"the coordinator has no quorum; start its nodes, or run lagproof region remove SITE --force-quorum "+
					"for the lost site (%w)",
				err,
			)
		} else if state.IsPreparing(state.Cutover.Attempt) {
			return fmt.Errorf("%w and undecided; wait for it, or run lagproof cutover --abort",
				state.CheckChangeAllowed())
		}
		return nil
	})
	if err == nil {
		err = state.CheckChangeAllowed()
	}
	if err == nil && !state.IsRunningAt(targetSite) {
		err = fmt.Errorf("site %s does not take part in the migration", targetSite)
	}
	if err != nil {
		return state, rpc.Errorf(rpc.CodeRefused, "promotion of site %s is refused: %v", targetSite, err)
	}
	return state, nil
}

func (o *Operator) attemptPromotion(
	ctx, completionContext context.Context, state topology.State, options PromotionOptions, deadline time.Time,
) (Outcome, error) {
	preview := o.previewPromotion(ctx, state, options)
	if err := preview.CheckBlockers(); err != nil {
		return Outcome{}, err
	}
	for _, warning := range preview.Warnings {
		o.ReportProgress("warning: " + warning)
	}
	plan := &topology.Promotion{
		Shards: map[string]topology.ShardPromotion{}, SequenceMargin: options.SequenceMargin,
		AllowsUnverified: options.AllowsUnverified,
	}
	for _, shard := range preview.Shards {
		plan.Shards[shard.Name] = shard.ShardPromotion
	}
	survivors := state.Clone()
	survivors.RemoveSite(state.PrimarySite)
	survivors.LostSites = append(survivors.LostSites, state.PrimarySite)
	driver := o.chooseDriver(ctx, survivors, options.TargetSite)
	request := attemptRequest{Epoch: state.Epoch, Promotion: plan, Cutover: topology.Cutover{
		Attempt: state.Cutover.Attempt + 1, TargetSite: options.TargetSite, DriverNode: driver.Name,
		MaxPause: operationTimeout,
		Actor:    audit.GetOperator(), StartTime: time.Now(), IsPromotion: true,
	}}
	o.ReportProgress(fmt.Sprintf("attempt %d: promoting %s without %s",
		request.Attempt, options.TargetSite, state.PrimarySite))
	// No pause limit ends this attempt, whose survivors may need any time to catch up.
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), minCompletionTimeout))
	defer cancel()
	return o.submitAttempt(ctx, completionContext, driver, request, deadline)
}

// CheckBlockers returns a refusal if the preview has blockers.
func (p PromotionPreview) CheckBlockers() error {
	if len(p.Blockers) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.CodeRefused, "promotion of site %s is refused:%s", p.TargetSite, formatBlockers(p.Blockers))
}
