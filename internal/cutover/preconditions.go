package cutover

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	maxListedBlockerCount = 10
	minReportInterval     = 5 * time.Second
	// checkIdleRatio limits the share of time that the agents spend on the checks of a waiting command.
	checkIdleRatio = 3
	// shardReadinessLifetime is how long a check without conditions outweighs a shard's transient ones.
	shardReadinessLifetime = 20 * time.Second
)

// promptKinds are the kinds of conditions that leave the statuses promptly by themselves.
var promptKinds = []readiness.Kind{
	readiness.KindCluster, readiness.KindCopy, readiness.KindScrub, readiness.KindMismatch,
}

// mayBeTransient reports whether a busy shard can have condition for a moment, as after DDL or a large transaction.
func mayBeTransient(condition readiness.Condition) bool {
	return condition.Shard != "" && slices.Contains([]readiness.Kind{
		readiness.KindCluster, readiness.KindCopy, readiness.KindTransaction, readiness.KindSchema, readiness.KindRole,
	}, condition.Kind)
}

// readyTimes holds, by shard, the latest check that found no condition. The attempt checks each shard again.
type readyTimes map[string]time.Time

// filterConditions records a check of shards, and omits the transient conditions of those that were ready recently.
func (r readyTimes) filterConditions(shards []config.Shard, conditions []readiness.Condition, now time.Time) []readiness.Condition {
	for _, shard := range shards {
		if !slices.ContainsFunc(conditions, func(condition readiness.Condition) bool {
			return condition.Shard == shard.Name || condition.Shard == ""
		}) {
			r[shard.Name] = now
		}
	}
	return slices.DeleteFunc(slices.Clone(conditions), func(condition readiness.Condition) bool {
		return mayBeTransient(condition) && now.Sub(r[condition.Shard]) < shardReadinessLifetime
	})
}

// checkHistory has the readyTimes of the two stages of checkPreconditions.
type checkHistory struct {
	prompt, refreshed readyTimes
	// previous has the conditions of the latest second stage, or is nil.
	previous []readiness.Condition
}

// omitSchemaInTransit omits each difference of the schema that the previous check lacked. Frequent DDL always leaves some.
func (h *checkHistory) omitSchemaInTransit(conditions []readiness.Condition) []readiness.Condition {
	previous := h.previous
	h.previous = append([]readiness.Condition{}, conditions...)
	return slices.DeleteFunc(conditions, func(condition readiness.Condition) bool {
		return condition.Kind == readiness.KindSchema && previous != nil && !slices.Contains(previous, condition)
	})
}

// Readiness is the result of checking the preconditions.
type Readiness struct {
	IsReady  bool     `json:"cutover_ready"`
	Blockers []string `json:"blockers"`
	// Sessions is what a dry run found in the gateways' sessions. It blocks nothing.
	Sessions []string `json:"sessions,omitempty"`
	// Conditions are the typed form of Blockers.
	Conditions []readiness.Condition `json:"conditions"`
	State      topology.State        `json:"-"`
}

// WaitForPreconditions returns once targetSite is the primary or may become it. It
// checks at least once, and refuses at deadline.
func (o *Operator) WaitForPreconditions(ctx context.Context, targetSite string, deadline time.Time) (Readiness, error) {
	if err := o.checkSiteName(targetSite); err != nil {
		return Readiness{}, err
	}
	var lastCauses string
	history := &checkHistory{prompt: readyTimes{}, refreshed: readyTimes{}}
	for lastReportTime := (time.Time{}); ; {
		state, conditions, delay := o.checkPreconditions(ctx, targetSite, history)
		blockers := readiness.FormatLines(conditions)
		result := Readiness{
			IsReady: len(blockers) == 0, Blockers: blockers, Conditions: append([]readiness.Condition{}, conditions...),
			State: state,
		}
		switch causes := RemoveNumbers(blockers...); {
		case result.IsReady:
			return result, nil
		case time.Until(deadline) < preconditionPollInterval,
			state.Revision > 0 && state.Phase != topology.PhaseRunning:
			return result, rpc.Errorf(rpc.CodeRefused, "cutover to site %s is refused:%s",
				targetSite, formatBlockers(blockers))
		case time.Since(lastReportTime) > minReportInterval && causes != lastCauses:
			lastCauses, lastReportTime = causes, time.Now()
			o.ReportProgress("waiting for the preconditions:" + formatBlockers(blockers))
		}
		if err := host.Sleep(ctx, min(max(delay, preconditionPollInterval), time.Until(deadline))); err != nil {
			return result, err
		}
	}
}

func (o *Operator) checkSiteName(site string) error {
	if _, isFound := o.Config.FindSite(site); !isFound {
		return rpc.Errorf(rpc.CodeInvalid, "site %q is not one of the configured sites %v",
			site, o.Config.GetSiteNames())
	}
	return nil
}

var numberPattern = regexp.MustCompile(`\d+`)

// RemoveNumbers returns a text that stays the same while only the process IDs, counts and ports in messages change.
func RemoveNumbers(messages ...string) string {
	return numberPattern.ReplaceAllString(strings.Join(messages, "\n"), "")
}

func formatBlockers(blockers []string) string {
	if omittedCount := len(blockers) - maxListedBlockerCount; omittedCount > 0 {
		blockers = append(slices.Clip(blockers[:maxListedBlockerCount]), fmt.Sprintf("and %d more; see lagproof status",
			omittedCount))
	}
	return "\n  - " + strings.Join(blockers, "\n  - ")
}

// checkPreconditions returns the current state, why targetSite cannot become its primary now, and the least delay
// before the next check. It makes the agents query their databases unless a condition blocks that this cannot remove.
func (o *Operator) checkPreconditions(
	ctx context.Context, targetSite string, history *checkHistory,
) (topology.State, []readiness.Condition, time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	state, err := o.Topology.Read(ctx)
	if err == nil {
		err = state.CheckChangeAllowed()
	}
	if err == nil && !state.IsRunningAt(targetSite) {
		err = fmt.Errorf("site %s does not take part in the migration; run lagproof region add", targetSite)
	}
	if err != nil {
		return state, []readiness.Condition{{Kind: readiness.KindCluster, Message: err.Error()}}, 0
	} else if state.PrimarySite == targetSite {
		return state, nil, 0
	}
	conditions := o.listTargetConditions(ctx, state, targetSite)
	promptConditions := slices.DeleteFunc(slices.Clone(conditions), func(condition readiness.Condition) bool {
		return !slices.Contains(promptKinds, condition.Kind)
	})
	if len(history.prompt.filterConditions(o.Config.Shards, promptConditions, time.Now())) > 0 {
		return state, conditions, 0
	}
	startTime := time.Now()
	agents := append(o.Config.SelectNodes(config.RoleAgent, "", state.PrimarySite),
		o.Config.SelectNodes(config.RoleAgent, "", targetSite)...)
	_, conditions = refreshStatuses(ctx, o.Client, agents)
	delay := checkIdleRatio * time.Since(startTime)
	if len(conditions) == 0 {
		conditions = o.listTargetConditions(ctx, state, targetSite)
		conditions = history.refreshed.filterConditions(o.Config.Shards, history.omitSchemaInTransit(conditions), time.Now())
	}
	return state, conditions, delay
}

// refreshStatuses makes agents derive their statuses from their databases now. It returns the statuses in the order of
// agents, and a condition for each failure.
func refreshStatuses(ctx context.Context, client *rpc.Client, agents []config.Node) ([]Status, []readiness.Condition) {
	statuses, failures := make([]Status, len(agents)), make([][]readiness.Condition, len(agents))
	var group sync.WaitGroup
	for index, agent := range agents {
		group.Go(func() {
			// This order compares the settings after the database has received the primary's.
			_, err := schema.CheckCutoverEndpoint.Call(ctx, client, agent, rpc.Empty{})
			if err == nil {
				statuses[index], err = checkEndpoint.Call(ctx, client, agent, rpc.Empty{})
			}
			if err != nil {
				failures[index] = []readiness.Condition{
					{Kind: readiness.KindCopy, Shard: agent.Shard, Site: agent.Site, Message: err.Error()},
				}
			}
		})
	}
	group.Wait()
	return statuses, slices.Concat(failures...)
}

// ListTargetBlockers returns why the copy of agent cannot be a primary.
func (s Status) ListTargetBlockers(configuration *config.Config, agent config.Node) []string {
	var blockers []string
	site, _ := configuration.FindSite(agent.Site)
	if site.Durability == config.DurabilitySynchronousStandby && !s.HasSynchronousStandby {
		blockers = append(
			blockers,
			"the database has no synchronous standby; add one, or declare durability: "+
				"replicated_storage or single_disk for the site",
		)
	}
	if len(configuration.SelectNodes(config.RoleLogStore, agent.Shard, agent.Site)) == 0 {
		blockers = append(blockers, "no node has role log_store; add one to the configuration")
	}
	return blockers
}
