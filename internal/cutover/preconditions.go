package cutover

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/host"
	"lagproof.dev/lagproof/internal/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	maxListedBlockerCount = 10
	minReportInterval     = 5 * time.Second
)

// Readiness is the result of checking the preconditions.
type Readiness struct {
	IsReady  bool           `json:"cutover_ready"`
	Blockers []string       `json:"blockers"`
	State    topology.State `json:"-"`
}

// WaitForPreconditions returns once targetSite is the primary or may become it. It
// checks at least once, and refuses at deadline.
func (o *Operator) WaitForPreconditions(ctx context.Context, targetSite string, deadline time.Time) (Readiness, error) {
	if err := o.checkSiteName(targetSite); err != nil {
		return Readiness{}, err
	}
	var lastCauses string
	for lastReportTime := (time.Time{}); ; {
		state, blockers := o.checkPreconditions(ctx, targetSite)
		readiness := Readiness{IsReady: len(blockers) == 0, Blockers: append([]string{}, blockers...), State: state}
		switch causes := RemoveNumbers(blockers...); {
		case readiness.IsReady:
			return readiness, nil
		case time.Until(deadline) < preconditionPollInterval, state.Revision > 0 && state.Phase != topology.PhaseRunning:
			return readiness, rpc.Errorf(rpc.CodeRefused, "cutover to site %s is refused:%s", targetSite, formatBlockers(blockers))
		case time.Since(lastReportTime) > minReportInterval && causes != lastCauses:
			lastCauses, lastReportTime = causes, time.Now()
			o.ReportProgress("waiting for the preconditions:" + formatBlockers(blockers))
		}
		if err := host.Sleep(ctx, preconditionPollInterval); err != nil {
			return readiness, err
		}
	}
}

func (o *Operator) checkSiteName(site string) error {
	if _, isFound := o.Config.FindSite(site); !isFound {
		return rpc.Errorf(rpc.CodeInvalid, "site %q is not one of the configured sites %v", site, o.Config.GetSiteNames())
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
		blockers = append(slices.Clip(blockers[:maxListedBlockerCount]), fmt.Sprintf("and %d more; see lagproof status", omittedCount))
	}
	return "\n  - " + strings.Join(blockers, "\n  - ")
}

// checkPreconditions returns the current state and why targetSite cannot become its primary now.
// It runs the checks that query the databases only when the others pass.
func (o *Operator) checkPreconditions(ctx context.Context, targetSite string) (topology.State, []string) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	state, err := o.Topology.Read(ctx)
	if err == nil {
		err = state.CheckChangeAllowed()
	}
	switch {
	case err != nil:
		return state, []string{err.Error()}
	case state.PrimarySite == targetSite:
		return state, nil
	case !state.IsRunningAt(targetSite):
		return state, []string{fmt.Sprintf("site %s does not take part in the migration; run lagproof region add", targetSite)}
	}
	if blockers := o.ListStatusBlockers(ctx, targetSite); len(blockers) > 0 {
		return state, blockers
	}
	agents := append(o.Config.SelectNodes(config.RoleAgent, "", state.PrimarySite), o.Config.SelectNodes(config.RoleAgent, "", targetSite)...)
	blockers := collectBlockers(checkEndpoint.CallAll(ctx, o.Client, agents, rpc.Empty{}), func(agent config.Node, status Status) []string {
		blockers := status.ListBlockers(o.Config.Cutover, state, agent.Site)
		if agent.Site == targetSite {
			blockers = append(blockers, status.ListTargetBlockers(o.Config, agent)...)
		}
		return blockers
	})
	if len(blockers) > 0 {
		return state, blockers
	}
	return state, collectBlockers(schema.CheckCutoverEndpoint.CallAll(ctx, o.Client, agents, rpc.Empty{}), func(_ config.Node, status schema.Status) []string {
		return status.ListBlockers()
	})
}

// ListTargetBlockers returns why the copy of agent cannot be a primary.
func (s Status) ListTargetBlockers(configuration *config.Config, agent config.Node) []string {
	var blockers []string
	if site, _ := configuration.FindSite(agent.Site); site.Durability == config.DurabilitySynchronousStandby && !s.HasSynchronousStandby {
		blockers = append(blockers, "the database has no synchronous standby; add one, or declare durability: replicated_storage or single_disk for the site")
	}
	if len(configuration.SelectNodes(config.RoleLogStore, agent.Shard, agent.Site)) == 0 {
		blockers = append(blockers, "no node has role log_store; add one to the configuration")
	}
	return blockers
}

// collectBlockers prefixes each blocker with its copy. A failed call is a blocker.
func collectBlockers[Response any](results []rpc.Result[Response], listBlockers func(config.Node, Response) []string) []string {
	var blockers []string
	for _, result := range results {
		if result.Err != nil {
			blockers = append(blockers, result.Err.Error())
			continue
		}
		for _, blocker := range listBlockers(result.Node, result.Response) {
			blockers = append(blockers, fmt.Sprintf("%s at %s: %s", result.Node.Shard, result.Node.Site, blocker))
		}
	}
	return blockers
}
