package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/definitions"
	"lagproof.dev/lagproof/internal/topology"
)

func init() { registerCommand(newApplyDefinitionsCommand) }

type copyDefinitions struct {
	Shard string `json:"shard"`
	Site  string `json:"site"`
	definitions.Applied
}

func newApplyDefinitionsCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "apply-definitions",
		Short: "Give the replicas the objects that a primary without event triggers has created",
		Long: "Create on each replica the tables, columns, indexes, constraints and other objects that only the primary has,\n" +
			"and send the rows of each new table, which is locked meanwhile. It alters and drops nothing.\n" +
			"Exit status 3 names each definition that a replica still lacks.",
		Args: cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			state, err := session.readState(command.Context())
			if err != nil {
				return err
			}
			copies := []copyDefinitions{}
			var failures []error
			for _, primary := range session.config.SelectNodes(config.RoleAgent, "", state.PrimarySite) {
				applied, err := applyShardDefinitions(command.Context(), session, state, primary)
				copies, failures = append(copies, applied...), append(failures, err)
			}
			if err := options.printResult(command, copies, func(output io.Writer) {
				for _, next := range copies {
					fmt.Fprintf(output, "%s/%s: %d definitions created\n", next.Site, next.Shard, len(next.Created))
					for _, description := range next.Created {
						fmt.Fprintf(output, "  %s\n", description)
					}
				}
			}); err != nil {
				return err
			}
			if err := errors.Join(failures...); err != nil {
				return withExitStatus(exitRefused, err)
			}
			return nil
		}),
	}
}

// applyShardDefinitions publishes a table only after every replica has it, because an applier would wait for it.
func applyShardDefinitions(
	ctx context.Context, session *session, state topology.State, primary config.Node,
) (copies []copyDefinitions, err error) {
	tables, err := definitions.UnpublishedTablesEndpoint.Call(ctx, session.client, primary, rpc.Empty{})
	if err != nil {
		return nil, err
	}
	replicas := slices.DeleteFunc(session.config.SelectNodes(config.RoleAgent, primary.Shard, ""), func(node config.Node) bool {
		return node.Site == primary.Site || !slices.Contains(state.Sites, node.Site)
	})
	copies = make([]copyDefinitions, len(replicas))
	applyToReplicas := func(requiredTables []change.TableName) (missing, err error) {
		for index, response := range definitions.ApplyEndpoint.CallAll(ctx, session.client, replicas, requiredTables) {
			response.Response.Created = append(copies[index].Created, response.Response.Created...)
			copies[index] = copyDefinitions{primary.Shard, response.Node.Site, response.Response}
			for _, failure := range response.Response.Failures {
				missing = errors.Join(missing, fmt.Errorf("%s/%s lacks %s", response.Node.Site, primary.Shard, failure))
			}
			err = errors.Join(err, response.Err)
		}
		return missing, err
	}
	missing, err := applyToReplicas(tables)
	if err == nil {
		_, err = definitions.PublishTablesEndpoint.Call(ctx, session.client, primary, tables)
	}
	if err == nil && missing != nil {
		// A foreign key can need the rows of a new table.
		missing, err = applyToReplicas(nil)
	}
	return copies, errors.Join(missing, err)
}
