package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/node"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const nodeStartTimeout = time.Minute

func init() { registerCommand(newRunCommand) }

func newRunCommand(global *globalOptions) *cobra.Command {
	var options layoutOptions
	command := &cobra.Command{
		Use:   "run --source DSN --target DSN...",
		Short: "Run a whole migration from this host, with live progress",
		Long: "Run init, every node and start, and keep replicating and verifying until interrupted. Run it again,\n" +
			"with the same flags or none, to resume. Use status, verify and cutover from another terminal.",
		Example: "  lagproof run --source postgres://dba@old/billing --target postgres://dba@new/billing",
		RunE: func(command *cobra.Command, _ []string) error {
			createdPaths, err := options.prepareFiles(command, global)
			if err != nil {
				return err
			}
			err = global.runWithSession(command, global.runMigration)
			if errors.Is(err, errCheckRefused) && len(createdPaths) > 0 {
				printProgressf(
					command,
					"Apply the remedies and repeat the command. Its flags may change; "+
						"--set KEY=VALUE sets a configuration key.",
				)
				return errors.Join(err, removePaths(createdPaths))
			}
			return err
		},
	}
	options.addFlags(command)
	addAdoptFlag(command)
	return command
}

func (o *globalOptions) runMigration(command *cobra.Command, session *session) error {
	signalContext := command.Context()
	group, ctx := errgroup.WithContext(signalContext)
	command.SetContext(ctx)
	var lastPhase topology.Phase
	group.Go(func() error { return superviseLocalNodes(command, session.config) })
	group.Go(func() error {
		if err := waitForNodes(ctx, session); err != nil {
			return err
		}
		state, err := session.readState(ctx)
		if err != nil {
			return err
		}
		if remnants := describeInstalledCopies(ctx, session, state); len(remnants) > 0 {
			printProgressf(command, "The migration has stopped. The nodes run only for lagproof uninstall:\n  %s",
				strings.Join(remnants, "\n  "))
		} else if _, err := startMigration(command, session); err != nil && state.Phase != topology.PhaseRunning {
			return err
		} else if err != nil {
			// The application depends on the gateways of a running migration.
			printProgressf(command, "warning: %v. The migration continues; lagproof start --adopt tries again.", err)
		}
		lastPhase = followMigration(command, o, session)
		return nil
	})
	if err := group.Wait(); signalContext.Err() == nil {
		return err
	}
	if lastPhase != topology.PhaseStopped {
		printProgressf(
			command,
			"Stopped. The primary retains WAL until lagproof run resumes the migration. To end it, "+
				"run lagproof uninstall while it runs.",
		)
	}
	return nil
}

// describeInstalledCopies returns a line for each copy of a stopped migration that may still have lagproof's objects.
func describeInstalledCopies(ctx context.Context, session *session, state topology.State) []string {
	if state.Phase != topology.PhaseStopped {
		return nil
	}
	agents := session.config.SelectNodes(config.RoleAgent, "", "")
	results := uninstall.RemovalFactsEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{})
	return formatRemovalFacts(session, state, results)
}

func formatRemovalFacts(
	session *session, state topology.State, results []rpc.Result[uninstall.RemovalFacts],
) (lines []string) {
	for _, result := range results {
		name := result.Node.Site + "/" + result.Node.Shard
		_, flag := new(uninstallOptions).chooseOutcome(session, state, result.Node.Site)
		switch {
		case result.Err != nil:
			lines = append(lines, fmt.Sprintf("%s could not be checked: %v", name, result.Err))
		case result.Response.Fence == nil:
		case flag == "":
			lines = append(lines, name+" still has lagproof's objects; run lagproof uninstall again")
		case result.Response.LacksFence:
			lines = append(lines, fmt.Sprintf("%s ACCEPTS WRITES; lagproof uninstall %s removes schema lagproof", name, flag))
		default:
			lines = append(lines, fmt.Sprintf("%s keeps its fence; lagproof uninstall %s removes it", name, flag))
		}
	}
	return lines
}

func waitForNodes(ctx context.Context, session *session) error {
	ctx, cancel := context.WithTimeout(ctx, nodeStartTimeout)
	defer cancel()
	for cluster := range session.pollStatus(ctx, progressInterval) {
		if cluster.HasQuorum && !slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool {
			return node.Error != ""
		}) {
			return nil
		}
	}
	return fmt.Errorf("the nodes did not start within %s; see their logs, such as %s",
		nodeStartTimeout, node.GetLogPath(session.config.Nodes[0]))
}

// followMigration shows progress until every shard has a verdict, and then the status whenever its blockers or epoch
// change.
func followMigration(command *cobra.Command, global *globalOptions, session *session) (lastPhase topology.Phase) {
	display := newProgressDisplay(command.ErrOrStderr())
	for cluster := range session.pollStatus(command.Context(), progressInterval) {
		display.showCluster(cluster)
		isPending := slices.ContainsFunc(cluster.Shards, func(shard status.Shard) bool {
			return shard.Verdict == verdict.Pending
		})
		if cluster.Phase == topology.PhaseStopped || verdict.IsUndecidable(len(cluster.Sites)) || !isPending {
			break
		}
	}
	display.close()

	var lastSummary string
	for cluster := range session.pollStatus(command.Context(), watchInterval) {
		summary := fmt.Sprint(cluster.Epoch, cutover.RemoveNumbers(cluster.Blockers...))
		if summary == lastSummary {
			continue
		}
		lastSummary, lastPhase = summary, cluster.Phase
		err := global.printResult(command, cluster, func(output io.Writer) {
			printRunStatus(output, session.config, cluster)
		})
		if err != nil {
			// A closed terminal or a full disk must not stop the gateways.
			printProgressf(command, "warning: the status was not printed: %v", err)
		}
	}
	return lastPhase
}

func printRunStatus(output io.Writer, configuration *config.Config, cluster *status.Cluster) {
	fmt.Fprintf(output, "\n--- %s\n", time.Now().Format(time.DateTime))
	cluster.WriteText(output, false)
	fmt.Fprintln(output, "\nGATEWAY\tREAD-WRITE ADDRESS\tREAD-ONLY ADDRESS")
	for _, gateway := range configuration.SelectNodes(config.RoleGateway, "", "") {
		fmt.Fprintf(output, "%s\t%s\t%s\n", gateway.Name, gateway.GatewayAddress, gateway.ReadAddress)
	}
}
