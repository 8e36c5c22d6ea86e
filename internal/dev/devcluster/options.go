// Package devcluster runs a whole migration environment on one machine: real PostgreSQL servers and node
// processes for four sites, joined by links that can fail.
//
// One background process, the supervisor, owns the ports, the link proxies and every child process. The `dev`
// commands start it, call it over RPC, and stop it.
package devcluster

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/config"
)

const (
	// SourceSite is the primary site before the first cutover.
	SourceSite = "onprem"
	// Database is the name of the migrated database on every server.
	Database = "app"
	// HistorySlot is the test_decoding slot that Options.ShouldRecordHistory creates on every copy.
	HistorySlot = "history"

	// nodeRole is the PostgreSQL role of the nodes.
	nodeRole      = "lagproof"
	maxShardCount = 256
)

var (
	// Sites lists every site, SourceSite first.
	Sites = []string{SourceSite, "cloud-a", "cloud-b", "cloud-c"}
	// SitesWithStandby have a synchronous standby and a second log store for each shard.
	SitesWithStandby = Sites[:2:2]

	assignmentPattern = regexp.MustCompile(`^[\w.]+=[^\n]*$`)
	sitePrefixPattern = regexp.MustCompile(`^([\w-]+):(.*)$`)
)

// Options describe a cluster.
type Options struct {
	// Directory is absolute.
	Directory  string `json:"Directory"`
	ShardCount int    `json:"ShardCount"`
	// InitSQLPath is the psql script that fills each source shard; the default is the freight sample schema.
	InitSQLPath string `json:"InitSQLPath"`
	// Variables are the script's psql variables, as NAME=VALUE.
	Variables []string `json:"Variables"`
	// ConfigOverrides are assignments for config.Config.Set.
	ConfigOverrides []string `json:"ConfigOverrides"`
	// PostgresSettings have the form [SITE:]NAME=VALUE, and PostgresBinDirectories [SITE:]DIRECTORY.
	// A later entry overrides an earlier one.
	PostgresSettings       []string `json:"PostgresSettings"`
	PostgresBinDirectories []string `json:"PostgresBinDirectories"`
	InitdbArguments        []string `json:"InitdbArguments"`
	// ShouldRecordHistory keeps every change of every copy readable from HistorySlot, across failovers, and
	// keeps the disks that ListLostDisks returns.
	ShouldRecordHistory bool `json:"ShouldRecordHistory"`
	// ShouldUseTmpfs makes each disk a tmpfs, which can be filled. Only the cluster's processes see its files.
	ShouldUseTmpfs bool `json:"ShouldUseTmpfs"`
	// LogLevel is that of every node.
	LogLevel slog.Level `json:"LogLevel"`
	// NodeBinary, if not empty, is the absolute path of the executable that the nodes run instead of this one.
	NodeBinary string `json:"node_binary"`
	// OwnerPID, if not zero, is a process whose end stops the cluster.
	OwnerPID int `json:"OwnerPID"`
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	if o.ShardCount < 1 || o.ShardCount > maxShardCount {
		return fmt.Errorf("--shards is %d; expected 1 to %d", o.ShardCount, maxShardCount)
	}
	if _, err := os.Stat(o.InitSQLPath); o.InitSQLPath != "" && err != nil {
		return fmt.Errorf("--init-sql: %w", err)
	}
	for _, value := range slices.Concat(o.PostgresSettings, o.PostgresBinDirectories) {
		if match := sitePrefixPattern.FindStringSubmatch(value); match != nil {
			if err := checkSite(match[1]); err != nil {
				return fmt.Errorf("%q: %w", value, err)
			}
		}
	}
	for _, site := range Sites {
		for _, assignment := range append(selectSiteValues(o.PostgresSettings, site), o.Variables...) {
			if !assignmentPattern.MatchString(assignment) {
				return fmt.Errorf("expected NAME=VALUE, found %q", assignment)
			}
		}
	}
	return o.applyOverrides(config.NewDefault())
}

func (o Options) applyOverrides(configuration *config.Config) error {
	for _, assignment := range o.ConfigOverrides {
		if err := configuration.Set(assignment); err != nil {
			return err
		}
	}
	return nil
}

// selectSiteValues returns the values of the form [SITE:]VALUE that apply to site, without their prefix.
func selectSiteValues(values []string, site string) []string {
	var selected []string
	for _, value := range values {
		if match := sitePrefixPattern.FindStringSubmatch(value); match == nil {
			selected = append(selected, value)
		} else if match[1] == site {
			selected = append(selected, match[2])
		}
	}
	return selected
}

func checkSite(site string) error {
	if !slices.Contains(Sites, site) {
		return fmt.Errorf("unknown site %q; expected one of %s", site, strings.Join(Sites, ", "))
	}
	return nil
}
