package devcluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

// cluster is the state of the supervisor. Its slices do not change after planLayout.
type cluster struct {
	options          Options
	executablePath   string
	password         string
	passwordVerifier atomic.Pointer[string]
	ports            portPool
	network          network
	disks            tmpfsDisks
	nodes            []*node
	databases        []*database
	endpointsMutex   sync.Mutex
}

func newCluster(ctx context.Context, options Options) (*cluster, error) {
	executablePath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	created := &cluster{
		options: options, executablePath: executablePath, network: newNetwork(), disks: tmpfsDisks{},
		password: rand.Text(),
	}
	return created, created.planLayout(ctx)
}

// start creates and starts everything. The proxies run until ctx ends.
func (c *cluster) start(ctx context.Context, reportProgress func(string)) error {
	if err := c.writeConfig(ctx); err != nil {
		return err
	}
	if c.options.ShouldUseTmpfs {
		if err := c.mountDisks(); err != nil {
			return err
		}
	}
	reportProgress(fmt.Sprintf("creating %d PostgreSQL databases and loading the source", len(c.databases)))
	if c.options.InitSQLPath == "" {
		c.options.InitSQLPath = filepath.Join(c.options.Directory, dataDirectoryName, "freight.sql")
		if err := statefile.WriteAtomically(c.options.InitSQLPath, []byte(workload.FreightSchema)); err != nil {
			return err
		}
	}
	if err := runForEach(ctx, c.databases, c.createDatabase); err != nil {
		return err
	}
	reportProgress(fmt.Sprintf("starting %d nodes", len(c.nodes)))
	err := runForEach(ctx, c.nodes, func(ctx context.Context, node *node) error { return node.startProcess(ctx) })
	if err != nil {
		return err
	}
	return c.writeEndpoints()
}

func (c *cluster) writeConfig(ctx context.Context) error {
	configuration := c.buildConfig()
	if err := c.options.applyOverrides(configuration); err != nil {
		return err
	}
	if err := c.startProxies(ctx, configuration); err != nil {
		return err
	}
	identities := append(slices.Clone(configuration.Nodes), config.Node{Name: supervisorName})
	if err := pki.Generate(filepath.Join(c.options.Directory, secretsDirectoryName), identities); err != nil {
		return err
	}
	if c.options.NodeBinary != "" {
		return statefile.WriteEncoded(filepath.Join(c.options.Directory, ConfigFileName),
			configuration.EncodeWithoutDefaults)
	}
	return statefile.WriteEncoded(filepath.Join(c.options.Directory, ConfigFileName), configuration.Encode)
}

func (c *cluster) createDatabase(ctx context.Context, database *database) error {
	if err := c.createPrimary(ctx, database, database.site == SourceSite); err != nil {
		return err
	}
	return database.rebuildStandby(ctx)
}

// createPrimary starts the primary with a new database, in which it runs the init script if shouldLoad is true.
func (c *cluster) createPrimary(ctx context.Context, database *database, shouldLoad bool) error {
	if err := database.createEmpty(ctx); err != nil {
		return err
	}
	if shouldLoad {
		variables := append([]string{fmt.Sprintf("shard=%d", database.shardIndex)}, c.options.Variables...)
		if err := database.getPrimary().RunScript(ctx, Database, c.options.InitSQLPath, variables...); err != nil {
			return fmt.Errorf("%s: %w", getShardName(database.shardIndex), err)
		}
	}
	return database.admitNodes(ctx)
}

// stop ends every process. It keeps their locks, so that no fault starts one again.
func (c *cluster) stop() {
	var stopping sync.WaitGroup
	for _, node := range c.nodes {
		node.mutex.Lock()
		stopping.Go(node.killProcess)
	}
	stopping.Wait()
	for _, database := range c.databases {
		for _, server := range database.servers {
			stopping.Go(server.StopImmediately)
		}
	}
	stopping.Wait()
}

// findNode returns nil for an unknown name.
func (c *cluster) findNode(name string) *node {
	if index := slices.IndexFunc(c.nodes, func(node *node) bool { return node.config.Name == name }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

// runForEach runs action on the items concurrently, and returns the first error.
func runForEach[T any](ctx context.Context, items []T, action func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(4, runtime.NumCPU()))
	for _, item := range items {
		group.Go(func() error { return action(ctx, item) })
	}
	return group.Wait()
}
