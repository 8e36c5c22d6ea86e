package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/repair/adopt"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/topology"
)

const adoptFlagName = "adopt"

func addAdoptFlag(command *cobra.Command) {
	command.Flags().
		Bool(adoptFlagName, false, "accept targets that already hold the data, and move only the rows that differ")
}

func hasAdoptFlag(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(adoptFlagName)
	return isSet
}

// callAdoption calls the agents of the targets among sites, and adds their findings to r.
func (r *checkResult) callAdoption(
	ctx context.Context,
	session *session,
	sites []string,
	request adopt.Request,
) []rpc.Result[adopt.Response] {
	agents := slices.DeleteFunc(session.config.SelectNodes(config.RoleAgent, "", ""), func(node config.Node) bool {
		return node.Site == r.PrimarySite || !slices.Contains(sites, node.Site)
	})
	results := adopt.Endpoint.CallAll(ctx, session.client, agents, request)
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

// adoptTargets adopts each database at sites that is neither empty nor a copy yet, if command has --adopt.
func adoptTargets(command *cobra.Command, session *session, state topology.State, sites ...string) error {
	if !hasAdoptFlag(command) {
		return nil
	}
	ctx, outcome := command.Context(), &checkResult{PrimarySite: state.PrimarySite, IsReady: true}
	for _, result := range outcome.callAdoption(ctx, session, sites, adopt.Request{}) {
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
	if outcome.IsReady {
		return nil
	}
	outcome.printFindings(command.ErrOrStderr())
	return exitErrorf(exitRefused, "not every target was adopted; apply the remedies and repeat the command")
}
