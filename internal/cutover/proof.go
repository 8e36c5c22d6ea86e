package cutover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/report"
)

const (
	// maxCheckCount bounds the repetitions of a check during which a copy changed.
	maxCheckCount = 3
	// changedDuringAttempt is part of each reason for an abort after which the next attempt ChecksInHold.
	changedDuringAttempt = "changed during the attempt"
	// transientConditionTimeout is how long an attempt repeats the check of a shard.
	transientConditionTimeout = 8 * time.Second
)

// Assessment is what the statuses of some copies say about a cutover.
type Assessment struct {
	Conditions, AcceptedConditions []readiness.Condition
	Servers                        []report.Server
}

// AssessFunc returns the part of the cluster's status that concerns the copies of agents.
type AssessFunc func(ctx context.Context, configuration *config.Config, client *rpc.Client, state topology.State, agents []config.Node) Assessment

// versionsByAgent is keyed by node name.
type versionsByAgent map[string]copyVersion

// establishReadiness evaluates the conditions before the pause, and records for the report what the attempt relies on.
// A copy that is still changing is no failure yet: proveShard checks it again behind the closed fence.
func (e *executor) establishReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	result, err := e.assessShards(ctx)
	if err != nil {
		return err
	}
	accepted := readiness.SelectForTarget(result.AcceptedConditions, e.request.TargetSite)
	attemptContext, configuration := report.NewContext(result.Servers, accepted, e.state), e.environment.Config
	attemptContext.NotCovered = verify.FetchOmissions(ctx, configuration, e.environment.Client, e.state,
		configuration.Shards)
	return report.SaveAttemptContext(ctx, e.environment.Topology, e.request.Attempt, attemptContext)
}

// assessShards also sets checkedVersions.
func (e *executor) assessShards(ctx context.Context) (result Assessment, err error) {
	results := make([]checkResult, len(e.shards))
	group, groupContext := errgroup.WithContext(ctx)
	for index, shard := range e.shards {
		group.Go(func() (err error) {
			results[index], err = e.waitUntilShardIsReady(groupContext, []config.Node{shard.source, shard.target})
			if results[index].isSchemaInTransit {
				// Without versions, the shard counts as changed in the pause.
				results[index].versions, err = nil, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	e.checkedVersions = versionsByAgent{}
	for _, shardResult := range results {
		maps.Copy(e.checkedVersions, shardResult.versions)
		e.checksInHold = e.checksInHold || shardResult.isSchemaInTransit || len(shardResult.changes) > 0
		result.Servers = append(result.Servers, shardResult.Servers...)
		for _, condition := range shardResult.AcceptedConditions {
			if !slices.Contains(result.AcceptedConditions, condition) {
				result.AcceptedConditions = append(result.AcceptedConditions, condition)
			}
		}
	}
	return result, nil
}

// waitUntilShardIsReady lets each shard pass at its own time, because many busy ones are never all ready at once.
func (e *executor) waitUntilShardIsReady(ctx context.Context, agents []config.Node) (checkResult, error) {
	var history checkHistory
	for deadline := time.Now().Add(transientConditionTimeout); ; {
		result, err := e.checkUntilStable(ctx, agents, nil)
		result.isSchemaInTransit = len(result.blockers) > 0 && len(history.omitSchemaInTransit(slices.Clone(result.blockers))) == 0
		if len(result.blockers) == 0 || result.isSchemaInTransit || time.Now().After(deadline) ||
			slices.ContainsFunc(result.blockers, func(condition readiness.Condition) bool { return !mayBeTransient(condition) }) ||
			host.Sleep(ctx, preconditionPollInterval) != nil {
			return result, err
		}
	}
}

// checkChangedShards runs while the clients are held and the fence is open. Behind a closed one, the hashers could not
// follow the latest DDL.
func (e *executor) checkChangedShards(ctx context.Context) error {
	checkedVersions := make([]versionsByAgent, len(e.shards))
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range e.shards {
		group.Go(func() error {
			agents := []config.Node{shard.source, shard.target}
			versions, err := e.readVersions(ctx, agents[:1])
			if err != nil || len(versions.listChanges(e.checkedVersions, agents[:1])) == 0 {
				return err
			}
			err = verifyShard(ctx, e.environment.Client, shard.source)
			for trialCount := 1; err != nil && trialCount < maxCheckCount; trialCount++ {
				err = verifyShard(ctx, e.environment.Client, shard.source)
			}
			if err != nil {
				return err
			}
			result, err := e.waitUntilShardIsReady(ctx, agents)
			checkedVersions[index] = result.versions
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the schema %s, and its new check failed: %v", changedDuringAttempt, err) //nolint:errorlint // errPauseLimit would blame the gateways.
	}
	for _, versions := range checkedVersions {
		maps.Copy(e.checkedVersions, versions)
	}
	return nil
}

// proveShard requires, behind the closed fence, that all copies match and that the conditions still hold. They
// do if no version has changed since establishReadiness. Otherwise it evaluates them again, within the pause.
func (e *executor) proveShard(ctx context.Context, shard *shardProgress) error {
	agents := []config.Node{shard.source, shard.target}
	var changes []string
	startTime := time.Now()
	var group errgroup.Group
	group.Go(func() error {
		return waitForFinalMatch(ctx, e.environment.Client, shard.source, shard.closed.FinalPosition)
	})
	group.Go(e.moveChannels)
	group.Go(func() error {
		versions, err := e.readVersions(ctx, agents)
		if err == nil {
			changes = versions.listChanges(e.checkedVersions, agents)
		}
		e.timings.addDuration("match_versions", shard.source.Shard, time.Since(startTime))
		return err
	})
	err := group.Wait()
	if len(changes) == 0 {
		return err
	}
	if err == nil {
		err = e.recheckShard(ctx, agents)
	}
	if err != nil {
		return fmt.Errorf("%s %s, and %w", strings.Join(changes, " and "), changedDuringAttempt, err)
	}
	return nil
}

// recheckShard evaluates the conditions of a shard's source and target after they have matched behind the closed fence.
func (e *executor) recheckShard(ctx context.Context, agents []config.Node) error {
	startTime := time.Now()
	// The closed fence is expected, and it has waited for every transaction that matters.
	result, err := e.checkUntilStable(ctx, agents, []readiness.Kind{readiness.KindFence, readiness.KindTransaction})
	e.timings.addDuration("match_recheck", agents[0].Shard, time.Since(startTime))
	switch {
	case errors.Is(context.Cause(ctx), errPauseLimit):
		return fmt.Errorf("a new check did not finish within the maximum pause of %s", e.request.MaxPause)
	case err == nil && len(result.changes) > 0:
		return fmt.Errorf("%s keeps changing", strings.Join(result.changes, " and "))
	}
	return err
}

type checkResult struct {
	Assessment
	// versions precede the check, and changes names what differed after it.
	versions versionsByAgent
	changes  []string
	// blockers are the conditions that the error of the check lists.
	blockers []readiness.Condition
	// isSchemaInTransit is set if they are all differences of the schema that the previous check lacked.
	isSchemaInTransit bool
}

// checkUntilStable returns an error if a condition other than ignoredKinds blocks the attempt. It repeats the check
// until no copy has changed during it, at most maxCheckCount times.
func (e *executor) checkUntilStable(
	ctx context.Context, agents []config.Node, ignoredKinds []readiness.Kind,
) (result checkResult, err error) {
	configuration := *e.environment.Config
	configuration.Cutover.MaxPause, configuration.Cutover.AllowDirectWriters =
		e.request.MaxPause, e.request.AllowsDirectWriters
	configuration.Sites = slices.Clone(configuration.Sites)
	for index, site := range configuration.Sites {
		if site.Name == e.request.TargetSite && e.request.TargetDurability != "" {
			configuration.Sites[index].Durability = e.request.TargetDurability
		}
	}
	later, err := e.readVersions(ctx, agents)
	for checkCount := 0; err == nil && checkCount < maxCheckCount; checkCount++ {
		result.versions = later
		_, conditions := refreshStatuses(ctx, e.environment.Client, agents)
		if len(conditions) == 0 {
			result.Assessment = e.assess(ctx, &configuration, e.environment.Client, e.state, agents)
			conditions = slices.DeleteFunc(readiness.SelectForTarget(
				result.Conditions, e.request.TargetSite,
			), func(condition readiness.Condition) bool {
				return slices.Contains(ignoredKinds, condition.Kind)
			})
		}
		if result.blockers = conditions; len(conditions) > 0 {
			return result, fmt.Errorf("the preconditions do not hold:%s",
				formatBlockers(readiness.FormatLines(conditions)))
		}
		later, err = e.readVersions(ctx, agents)
		result.changes = later.listChanges(result.versions, agents)
		if len(result.changes) == 0 {
			break
		}
	}
	return result, err
}

func (e *executor) readVersions(ctx context.Context, agents []config.Node) (versionsByAgent, error) {
	versions := versionsByAgent{}
	for _, result := range versionEndpoint.CallAll(ctx, e.environment.Client, agents, rpc.Empty{}) {
		if result.Err != nil {
			return nil, result.Err
		}
		versions[result.Node.Name] = result.Response
	}
	return versions, nil
}

func (v versionsByAgent) listChanges(earlier versionsByAgent, agents []config.Node) (changes []string) {
	for _, agent := range agents {
		for _, part := range v[agent.Name].listChanges(earlier[agent.Name]) {
			changes = append(changes, fmt.Sprintf("%s of %s at %s", part, agent.Shard, agent.Site))
		}
	}
	return changes
}
