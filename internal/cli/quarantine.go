package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/repair"
)

func init() { registerCommand(newQuarantineCommand) }

type quarantineOptions struct {
	*globalOptions
	shard, site, table string
	isUnprovenOnly     bool
}

type quarantineGroup struct {
	Shard         string    `json:"shard"`
	Site          string    `json:"site"`
	Table         string    `json:"table"`
	Reason        string    `json:"reason"`
	RowCount      int64     `json:"row_count"`
	UnprovenCount int64     `json:"unproven_count"`
	LatestAt      time.Time `json:"latest_at"`
}

func newQuarantineCommand(global *globalOptions) *cobra.Command {
	options := &quarantineOptions{globalOptions: global}
	command := &cobra.Command{
		Use: "quarantine", Short: "List, export or restore the rows that repair and apply removed from a copy",
	}
	flags := command.PersistentFlags()
	flags.StringVar(&options.shard, "shard", "", "select only this `shard`")
	flags.StringVar(&options.site, "site", "", "select only this `site`")
	addTableFlag(flags, &options.table, "select only this table")
	flags.BoolVar(&options.isUnprovenOnly, "unproven", false, "select only the rows that were replaced without proof of a write")
	command.AddCommand(
		options.newRestoreCommand(),
		&cobra.Command{
			Use: "list", Short: "Count the quarantined rows by copy, table and reason", Args: cobra.NoArgs,
			RunE: global.withSession(options.listRows),
		},
		&cobra.Command{
			Use: "export", Short: "Write each quarantined row to stdout, as one line of JSON", Args: cobra.NoArgs,
			RunE: global.withSession(options.exportRows),
		},
	)
	return command
}

// visitRows goes on after a copy fails, and then returns the errors.
func (o *quarantineOptions) visitRows(
	command *cobra.Command, session *session, includesValues bool, visit func(repair.QuarantinedRow) error,
) (err error) {
	if _, err := session.selectShards(o.shard, o.site); err != nil {
		return err
	}
	agents := session.config.SelectNodes(config.RoleAgent, o.shard, o.site)
	if state, isKnown := session.findState(command.Context()); isKnown && o.site == "" {
		agents = slices.DeleteFunc(agents, func(agent config.Node) bool {
			return !slices.Contains(state.Sites, agent.Site)
		})
	}
	request := repair.QuarantineRequest{Table: o.table, IncludesValues: includesValues, IsUnprovenOnly: o.isUnprovenOnly}
	for _, agent := range agents {
		err = errors.Join(err, repair.QuarantineEndpoint.Receive(command.Context(), session.client, agent, request, func(message []byte) error {
			var row repair.QuarantinedRow
			if err := codec.Unmarshal(message, &row); err != nil {
				return err
			}
			return visit(row)
		}))
	}
	return err
}

func (o *quarantineOptions) exportRows(command *cobra.Command, session *session) error {
	output := bufio.NewWriter(command.OutOrStdout())
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return errors.Join(
		o.visitRows(command, session, true, func(row repair.QuarantinedRow) error { return encoder.Encode(row) }),
		output.Flush(),
	)
}

func (o *quarantineOptions) listRows(command *cobra.Command, session *session) error {
	groups, groupsByKey := []*quarantineGroup{}, map[quarantineGroup]*quarantineGroup{}
	err := o.visitRows(command, session, false, func(row repair.QuarantinedRow) error {
		key := quarantineGroup{Shard: row.Shard, Site: row.Site, Table: row.Table, Reason: row.Reason}
		if groupsByKey[key] == nil {
			groupsByKey[key] = new(key)
			groups = append(groups, groupsByKey[key])
		}
		groupsByKey[key].RowCount++
		if row.IsUnproven {
			groupsByKey[key].UnprovenCount++
		}
		groupsByKey[key].LatestAt = row.CreatedAt
		return nil
	})
	if err != nil && len(groups) == 0 {
		return err
	}
	return cmp.Or(o.printResult(command, map[string]any{"quarantine": groups}, func(output io.Writer) {
		fmt.Fprintln(output, "SHARD\tSITE\tTABLE\tREASON\tROWS\tLATEST\tUNPROVEN")
		for _, group := range groups {
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%d\t%s\t%d\n", group.Shard, group.Site, group.Table, group.Reason,
				group.RowCount, group.LatestAt.Format(time.RFC3339), group.UnprovenCount)
		}
	}), err)
}
