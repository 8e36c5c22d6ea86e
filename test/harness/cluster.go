package harness

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/oracle"
)

// Sites lists the sites of every cluster, the source first.
var Sites = devcluster.Sites

// Options describe a cluster. The zero value is one shard of the freight sample schema.
type Options struct {
	ShardCount int
	// InitSQL is the text of the psql script that fills each source shard.
	InitSQL string
	// Variables are the values of --var, and Settings those of --set.
	Variables []string
	Settings  []string
	// Arguments are further arguments of `dev up`.
	Arguments []string
}

// Cluster is a local cluster that belongs to a test. Its methods fail that test on an error, except Run.
type Cluster struct {
	Directory  string
	ConfigPath string
	// OperatorBinary, if not empty, runs the commands other than `dev` instead of the binary under test.
	OperatorBinary string
	t              testing.TB
	// memoryDirectory is set by SeparateMachines.
	memoryDirectory string
	// attachedEndpoints is set by Attach.
	attachedEndpoints *devcluster.Endpoints
}

// Start runs `dev up`; the migration has not started. When the test ends, the cluster stops, and a panic or data
// race in any node fails the test. The logs of a failed test are kept.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	directory, err := os.MkdirTemp("", "lagproof-cluster-")
	require.NoError(t, err)
	cluster := &Cluster{Directory: directory, ConfigPath: filepath.Join(directory, devcluster.ConfigFileName), t: t}
	t.Cleanup(cluster.stop)

	arguments := []string{
		"up", "--shards", strconv.Itoa(max(1, options.ShardCount)), "--owner-pid", strconv.Itoa(os.Getpid()),
	}
	if options.InitSQL != "" {
		path := filepath.Join(directory, "init.sql")
		require.NoError(t, os.WriteFile(path, []byte(options.InitSQL), 0o600))
		arguments = append(arguments, "--init-sql", path)
	}
	for _, variable := range options.Variables {
		arguments = append(arguments, "--var", variable)
	}
	for _, setting := range options.Settings {
		arguments = append(arguments, "--set", setting)
	}
	cluster.RunDev(append(arguments, options.Arguments...)...).RequireExit(t, ExitSuccess)
	return cluster
}

// Attach returns the running cluster that configPath describes. It has no `dev` commands, and outlives the test.
func Attach(t testing.TB, configPath string) *Cluster {
	t.Helper()
	loaded, err := config.Load(configPath)
	require.NoError(t, err)
	var endpoints devcluster.Endpoints
	for _, shard := range loaded.Shards {
		copies := map[string]devcluster.CopyEndpoints{}
		for site, dsn := range shard.Copies {
			copies[site] = devcluster.CopyEndpoints{DSN: dsn}
		}
		endpoints.Shards = append(endpoints.Shards, devcluster.ShardEndpoints{Name: shard.Name, Copies: copies})
	}
	return &Cluster{Directory: filepath.Dir(configPath), ConfigPath: configPath, t: t, attachedEndpoints: &endpoints}
}

// StartVerified is Start, `start`, and the wait for the first match.
func StartVerified(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Start(t, options)
	cluster.MustRun("start")
	cluster.RequireMatch()
	return cluster
}

func (c *Cluster) stop() {
	// The shutdown causes warnings of its own.
	logSummary := SummarizeLogs(c.Directory)
	result := RunProgram(context.Background(), binaryPath, "dev", "down", "--dir", c.Directory)
	assert.Equal(c.t, ExitSuccess, result.ExitStatus, result.String())
	for _, crash := range FindCrashes(c.Directory) {
		c.t.Error(crash)
	}
	removedPath := c.Directory
	if c.t.Failed() {
		c.t.Logf("the logs are in %s; their last warnings and errors:\n%s",
			filepath.Join(c.Directory, devcluster.LogDirectoryName), logSummary)
		removedPath = devcluster.GetNodeDirectory(c.Directory, "")
	}
	assert.NoError(c.t, os.RemoveAll(removedPath))
	assert.NoError(c.t, os.RemoveAll(c.memoryDirectory))
}

// Run runs a lagproof command with the cluster's configuration. It may be called from any goroutine.
func (c *Cluster) Run(arguments ...string) Result {
	return c.runBinary(cmp.Or(c.OperatorBinary, binaryPath), arguments)
}

func (c *Cluster) runBinary(path string, arguments []string) Result {
	return RunProgram(c.t.Context(), path, slices.Concat(arguments, []string{"--config", c.ConfigPath})...)
}

// MustRun is Run for a command that must exit with status 0.
func (c *Cluster) MustRun(arguments ...string) Result {
	c.t.Helper()
	return c.Run(arguments...).RequireExit(c.t, ExitSuccess)
}

// RunDev runs a subcommand of `lagproof dev` on the cluster.
func (c *Cluster) RunDev(arguments ...string) Result {
	return c.runBinary(binaryPath, slices.Concat([]string{"dev"}, arguments, []string{"--dir", c.Directory}))
}

// InjectFault runs `dev fault`, for example with "kill", "onprem-0".
func (c *Cluster) InjectFault(arguments ...string) {
	c.t.Helper()
	c.RunDev(append([]string{"fault"}, arguments...)...).RequireExit(c.t, ExitSuccess)
}

// GetEndpoints returns the current content of endpoints.json, or only the DSNs of an attached cluster.
func (c *Cluster) GetEndpoints() devcluster.Endpoints {
	c.t.Helper()
	if c.attachedEndpoints != nil {
		return *c.attachedEndpoints
	}
	endpoints, err := devcluster.ReadEndpoints(c.Directory)
	require.NoError(c.t, err)
	return endpoints
}

// GetDSN returns the direct superuser connection string of a copy, for the helpers of pgtest.
func (c *Cluster) GetDSN(shardIndex int, site string) string {
	return c.GetEndpoints().Shards[shardIndex].Copies[site].DSN
}

// GetGatewayDSN returns the superuser connection string of a shard through the source site's gateway.
func (c *Cluster) GetGatewayDSN(shardIndex int) string {
	return c.GetEndpoints().Shards[shardIndex].Gateway
}

// WriteBypassingFence runs sql directly on a copy, as an emergency write.
func (c *Cluster) WriteBypassingFence(shardIndex int, site, sql string) {
	c.t.Helper()
	pgtest.Exec(c.t, c.GetDSN(shardIndex, site), "SET lagproof.bypass_fence = on; "+sql)
}

// GetStatus runs `status`.
func (c *Cluster) GetStatus() Status {
	c.t.Helper()
	var status Status
	c.MustRun("status", "--json").DecodeJSON(c.t, &status)
	return status
}

// GetDevStatus runs `dev status`.
func (c *Cluster) GetDevStatus() devcluster.Status {
	c.t.Helper()
	var status devcluster.Status
	c.RunDev("status", "--json").RequireExit(c.t, ExitSuccess).DecodeJSON(c.t, &status)
	return status
}

// ListMismatches runs `mismatches`.
func (c *Cluster) ListMismatches() []Mismatch {
	c.t.Helper()
	var list MismatchList
	c.Run("mismatches", "--json").DecodeJSON(c.t, &list)
	return list.Mismatches
}

// Verify runs `verify --json` with a generous timeout.
func (c *Cluster) Verify() Result { return c.Run("verify", "--json", "--timeout", Timeout.String()) }

// RequireMatch requires that the next verdict is a match.
func (c *Cluster) RequireMatch() {
	c.t.Helper()
	c.Verify().RequireExit(c.t, ExitSuccess)
}

// WaitForMatch repeats `verify` while it reports a mismatch, then requires a match.
func (c *Cluster) WaitForMatch() {
	c.t.Helper()
	var result Result
	WaitUntil(c.t, "the mismatch clears", func() bool {
		result = c.Verify()
		return result.ExitStatus != ExitMismatch
	})
	result.RequireExit(c.t, ExitSuccess)
}

// CutOver requires that `cutover` to site succeeds.
func (c *Cluster) CutOver(site string) {
	c.t.Helper()
	c.MustRun("cutover", "--to", site, "--timeout", Timeout.String())
}

// MeasureCutover is CutOver, and describes the longest duration of each part of the pause.
func (c *Cluster) MeasureCutover(site string) string {
	c.t.Helper()
	var outcome struct {
		Timings map[string]struct {
			MaxMilliseconds float64 `json:"max_ms"`
		} `json:"timings"`
	}
	c.MustRun("cutover", "--to", site, "--timeout", Timeout.String(), "--json").DecodeJSON(c.t, &outcome)
	var parts []string
	for _, part := range slices.Sorted(maps.Keys(outcome.Timings)) {
		parts = append(parts, fmt.Sprintf("%s %.0f", part, outcome.Timings[part].MaxMilliseconds))
	}
	return strings.Join(parts, ", ")
}

// DelayAllLinks adds oneWayDelay, such as "40ms", to both directions between every two sites.
func (c *Cluster) DelayAllLinks(oneWayDelay string) {
	c.t.Helper()
	for index, site := range Sites {
		for _, peer := range Sites[:index] {
			c.InjectFault("delay", site, oneWayDelay, "--peer", peer, "--direction", "both")
		}
	}
}

// RequireIdenticalCopies compares every copy with that of the first site, row by row and without the verifier.
// Stop all writes and call RequireMatch first.
func (c *Cluster) RequireIdenticalCopies(excludedTables ...string) {
	c.t.Helper()
	for _, shard := range c.GetEndpoints().Shards {
		for _, site := range Sites[1:] {
			err := oracle.CompareTables(c.t.Context(), shard.Copies[Sites[0]].DSN,
				shard.Copies[site].DSN, excludedTables...)
			require.NoError(c.t, err, "%s: %s (expected) against %s (actual)", shard.Name, Sites[0], site)
		}
	}
}

// ReadLog returns everything that a node has logged, across its restarts.
func (c *Cluster) ReadLog(node string) string {
	c.t.Helper()
	content, err := os.ReadFile(devcluster.GetLogPath(c.Directory, node))
	require.NoError(c.t, err)
	return string(content)
}
