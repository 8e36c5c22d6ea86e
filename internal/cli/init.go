package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/cli/layout"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const defaultFirstPort = 7400

func init() { registerCommand(newInitCommand) }

// layoutOptions holds the flags that init and run share.
type layoutOptions struct {
	layout.Options
	firstPort int
	overrides []string
}

func (o *layoutOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&o.Sources, "source", nil, "`DSN` of the source database; repeat it for each shard")
	flags.StringArrayVar(&o.Targets, "target", nil,
		"`DSN` of an empty target database; repeat it for each site, and within a site for each shard")
	flags.StringSliceVar(&o.Sites, "sites", nil,
		"`names` of the sites, the source first (default onprem,cloud-a,cloud-b,...)")
	flags.StringVar((*string)(&o.Durability), "durability", string(config.DurabilitySynchronousStandby),
		"what a site needs to become the primary: synchronous_standby, replicated_storage or single_disk")
	flags.IntVar(&o.firstPort, "first-port", 0,
		"first of the consecutive `port`s that the nodes use (default: any free ports; 7400 with --hosts)")
	flags.StringArrayVar(&o.overrides, "set", nil, "override a configuration key, as `KEY=VALUE`")
	// Further operands continue the list of --target.
	command.Args = func(command *cobra.Command, operands []string) error {
		if len(o.Targets) == 0 {
			return cobra.NoArgs(command, operands)
		}
		o.Targets = append(o.Targets, operands...)
		return nil
	}
}

func newInitCommand(global *globalOptions) *cobra.Command {
	var options layoutOptions
	var isCertificatesOnly bool
	command := &cobra.Command{
		Use:   "init --source DSN --target DSN...",
		Short: "Write a configuration and certificates",
		Long: "Write the configuration file and, beside it, the directory of certificates. It connects to no\n" +
			"database and never replaces a file.",
		Example: "  lagproof init --source postgres://dba@db1/billing --target postgres://dba@db2/billing\n" +
			"  lagproof init --source ... --target ... --target ... --sites paris,east,west --hosts paris1,east1,west1",
		RunE: func(command *cobra.Command, _ []string) error {
			if !isCertificatesOnly {
				if err := options.writeConfig(command.Context(), global.configPath); err != nil {
					return err
				}
			}
			configuration, err := global.loadConfig()
			if err != nil {
				return err
			}
			if err := pki.Generate(configuration.SecretsDirectory, configuration.Nodes); err != nil {
				return err
			}
			paths := map[string]string{
				"config": configuration.Path, "secrets_directory": configuration.SecretsDirectory,
			}
			return global.printResult(command, paths, func(output io.Writer) {
				fmt.Fprintf(output, "Configuration:\t%s\nCertificates:\t%s\n",
					configuration.Path, configuration.SecretsDirectory)
				for _, shard := range configuration.Shards {
					fmt.Fprintf(output, "Shard %s:\tdatabase %s at the gateways\n", shard.Name, shard.Database)
				}
				fmt.Fprintln(
					output, "Next, run lagproof node --all on each host, then lagproof check and lagproof start.",
				)
			})
		},
	}
	options.addFlags(command)
	command.Flags().StringSliceVar(&options.Hosts, "hosts", nil,
		"`host` of each site's nodes, the source first (default: this host)")
	command.Flags().BoolVar(&isCertificatesOnly, "certificates-only", false,
		"create the missing certificates of an existing configuration")
	command.MarkFlagsMutuallyExclusive("certificates-only", "source")
	return command
}

func (o *layoutOptions) writeConfig(ctx context.Context, path string) error {
	if hasPath(path) {
		return exitErrorf(exitUsage, "%s already exists; edit it, or use another directory for another migration", path)
	}
	configuration, err := o.newConfig(ctx)
	if err != nil {
		return err
	}
	if err := statefile.WriteEncoded(path, configuration.Encode); err != nil {
		return err
	}
	saved, err := config.Load(path)
	if err == nil && pki.HasSecrets(saved.SecretsDirectory) {
		// The secrets are the migration's identity, so the nodes would resume the earlier migration on the new
		// databases.
		err = fmt.Errorf("%s holds the secrets of an earlier configuration, and each migration needs its own; "+
			"use another directory, "+
			"or delete these secrets and the data directories if that migration never started or was uninstalled",
			saved.SecretsDirectory)
	}
	if err != nil {
		return withExitStatus(exitUsage, errors.Join(err, os.Remove(path)))
	}
	return nil
}

func (o *layoutOptions) newConfig(ctx context.Context) (*config.Config, error) {
	nextPort := o.firstPort
	if nextPort == 0 && len(o.Hosts) > 0 {
		nextPort = defaultFirstPort
	}
	configuration, err := layout.NewConfig(o.Options, func() (int, error) {
		if nextPort != 0 {
			nextPort++
			return nextPort - 1, nil
		}
		port, err := loopback.ReserveConfiguredPort(ctx)
		if err != nil {
			return 0, err
		}
		context.AfterFunc(ctx, port.Release)
		return port.Number, nil
	})
	if err != nil {
		return nil, withExitStatus(exitUsage, err)
	}
	return configuration, o.applyOverrides(configuration)
}

func (o *layoutOptions) applyOverrides(configuration *config.Config) error {
	for _, assignment := range o.overrides {
		if err := configuration.Set(assignment); err != nil {
			return withExitStatus(exitUsage, err)
		}
	}
	return nil
}
