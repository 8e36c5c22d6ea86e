package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/repair/adopt"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	adoptFlagName           = "adopt"
	standbyPollInterval     = 250 * time.Millisecond
	standbyProgressInterval = 10 * time.Second
)

func addAdoptFlag(command *cobra.Command) {
	command.Flags().
		Bool(adoptFlagName, false, "accept targets that already hold the data or are standbys of the primary, and move only the rows that differ")
}

func hasAdoptFlag(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(adoptFlagName)
	return isSet
}

func selectTargetAgents(session *session, primarySite string, sites []string) []config.Node {
	return slices.DeleteFunc(session.config.SelectNodes(config.RoleAgent, "", ""), func(node config.Node) bool {
		return node.Site == primarySite || !slices.Contains(sites, node.Site)
	})
}

// callAdoption calls the agents of the targets among sites, and adds their findings to r.
func (r *checkResult) callAdoption(
	ctx context.Context,
	session *session,
	sites []string,
	request adopt.Request,
) []rpc.Result[adopt.Response] {
	results := adopt.Endpoint.CallAll(ctx, session.client, selectTargetAgents(session, r.PrimarySite, sites), request)
	for _, result := range results {
		r.addFindings(result.Node, result.Response.Findings...)
		if result.Err != nil {
			r.addFindings(result.Node, preflight.Finding{
				Severity: preflight.SeverityError, Object: "node " + result.Node.Name,
				Problem: fmt.Sprintf("could not adopt its database: %v", result.Err),
				Remedy:  "Remove the cause, such as another client that holds a lock there, and repeat the command.",
			})
		}
	}
	return results
}

// promoteStandbys promotes the standbys at sites once the log covers all of them, because one can follow another or hold
// the databases of several shards. For that reason no adoption may precede the last promotion either.
func promoteStandbys(command *cobra.Command, session *session, state topology.State, sites []string) error {
	ctx, agents := command.Context(), selectTargetAgents(session, state.PrimarySite, sites)
	progress := rate.Sometimes{Interval: standbyProgressInterval}
	for request, startTime := (adopt.StandbyRequest{}), time.Now(); len(agents) > 0; {
		outcome := &checkResult{IsReady: true}
		var waiting []string
		results := adopt.StandbyEndpoint.CallAll(ctx, session.client, agents, request)
		agents = nil
		for _, result := range results {
			node, standby := result.Node, result.Response
			outcome.addFindings(node, standby.Findings...)
			switch {
			case result.Err != nil:
				return fmt.Errorf("%w; repeat the command to continue", result.Err)
			case !standby.IsStandby:
			case standby.IsCovered && request.ShouldPromote:
				printProgressf(command, "Promoted the standby %s/%s.", node.Site, node.Shard)
			case standby.IsCovered:
				agents = append(agents, node)
			default:
				agents = append(agents, node)
				waiting = append(waiting,
					fmt.Sprintf("%s/%s (%s behind)", node.Site, node.Shard, humanize.IBytes(uint64(standby.LagBytes))))
			}
		}
		if !outcome.IsReady {
			outcome.printFindings(command.ErrOrStderr())
			return exitErrorf(exitRefused, "not every standby was promoted; apply the remedies and repeat the command")
		}
		if request.ShouldPromote = len(waiting) == 0; request.ShouldPromote {
			continue
		}
		if time.Since(startTime) > time.Second {
			progress.Do(func() {
				printProgressf(command, "Waiting for a standby to replay the start of the log: %s.", strings.Join(waiting, ", "))
			})
		}
		if err := host.Sleep(ctx, standbyPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// adoptStandbys is adoptTargets for sites that take part in the running migration, and so retain the log. It includes
// the standbys.
func adoptStandbys(command *cobra.Command, session *session, state topology.State, sites ...string) error {
	if !hasAdoptFlag(command) {
		return nil
	}
	if err := promoteStandbys(command, session, state, sites); err != nil {
		return err
	}
	return adoptTargets(command, session, state, sites...)
}

// adoptTargets adopts each database at sites that is not empty, a copy or on a standby, if command has --adopt.
func adoptTargets(command *cobra.Command, session *session, state topology.State, sites ...string) error {
	if !hasAdoptFlag(command) {
		return nil
	}
	ctx, outcome := command.Context(), &checkResult{PrimarySite: state.PrimarySite, IsReady: true}
	var remnants checkResult
	for _, result := range outcome.callAdoption(ctx, session, sites, adopt.Request{}) {
		remnants.addFindings(result.Node, result.Response.Remnants...)
		if !result.Response.IsAdopted {
			continue
		}
		node, forkPosition := result.Node, strconv.FormatUint(uint64(result.Response.ForkPosition), 10)
		start := "the head of the log"
		if result.Response.ForkPosition != 0 {
			start = "position " + forkPosition
		}
		printProgressf(
			command,
			"Adopted %s/%s. It continues from %s, and serves no reads until its rows match.",
			node.Site,
			node.Shard,
			start,
		)
		entry := audit.Entry{
			Action:  "adopt",
			Shard:   node.Shard,
			Site:    node.Site,
			Details: map[string]string{"fork_position": forkPosition},
		}
		if err := audit.Append(ctx, session.topology, entry); err != nil {
			return err
		}
	}
	if remnants.printFindings(command.ErrOrStderr()); outcome.IsReady {
		return nil
	}
	outcome.printFindings(command.ErrOrStderr())
	return exitErrorf(exitRefused, "not every target was adopted; apply the remedies and repeat the command")
}
