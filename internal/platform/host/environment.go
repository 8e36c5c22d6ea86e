// Package host gives the services of a node what they share: configuration,
// identity, RPC, topology, logging and metrics.
package host

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

// Environment is the context of one node. Its fields do not change while the node runs.
type Environment struct {
	Config   *config.Config
	Node     config.Node
	Identity *pki.Identity
	Logger   *slog.Logger
	Metrics  *prometheus.Registry
	Stages   *stage.Recorder
	Topology topology.Store
	Server   *rpc.Server
	Client   *rpc.Client
	// Dial applies the routes of the node's site.
	Dial rpc.DialFunc
	// PrepareConnection is the postgres.Database.Prepare of GetDatabase. An agent upgrades schema lagproof with it.
	PrepareConnection func(context.Context, *pgconn.PgConn) error
	// MissingColumn is the column whose absence ended the applier's last run, or nil.
	MissingColumn atomic.Pointer[change.MissingColumnError]
}

// NewEnvironment loads the node's identity and builds every field except Topology, which the caller sets.
func NewEnvironment(configuration *config.Config, node config.Node, logger *slog.Logger) (*Environment, error) {
	identity, err := pki.Load(configuration.SecretsDirectory, node.Name)
	if err != nil {
		return nil, err
	}
	site, _ := configuration.FindSite(node.Site)
	dial := rpc.NewDialer(site.Routes)
	return &Environment{
		Config:   configuration,
		Node:     node,
		Identity: identity,
		Logger:   logger.With("node", node.Name),
		Metrics:  prometheus.NewRegistry(),
		Stages:   stage.NewRecorder(),
		Server:   rpc.NewServer(identity),
		Client:   rpc.NewClient(identity, dial),
		Dial:     dial,
	}, nil
}

// GetDatabase returns the node's own copy. A connection to it refuses any other copy.
func (e *Environment) GetDatabase() postgres.Database {
	shard, _ := e.Config.FindShard(e.Node.Shard)
	return postgres.Database{
		DSN: shard.Copies[e.Node.Site], ExpectedIdentity: e.GetOwnCopyIdentity(), Prepare: e.PrepareConnection,
	}
}

// GetStageDatabase is GetDatabase for the connections of a stage, whose wait events are sampled.
func (e *Environment) GetStageDatabase(name stage.Name) postgres.Database {
	return e.Stages.TrackBackends(e.GetDatabase(), name)
}

// SampleBackends samples the wait events of the connections of GetStageDatabase until ctx ends.
func (e *Environment) SampleBackends(ctx context.Context) error {
	database := e.GetDatabase()
	database.Prepare = nil
	return e.Stages.SampleBackends(ctx, database, e.Logger)
}

// WaitUntilResumed blocks while the operator has paused the migration.
func (e *Environment) WaitUntilResumed(ctx context.Context) error {
	isResumed := func(state topology.State) bool { return !state.Controls.IsPaused }
	if state, _ := e.Topology.Get(); isResumed(state) {
		return nil
	}
	defer stage.Enter(ctx, stage.WaitPause)()
	_, err := topology.WaitUntil(ctx, e.Topology, isResumed)
	return err
}

// GetOwnCopyIdentity returns GetCopyIdentity for the node's own copy.
func (e *Environment) GetOwnCopyIdentity() postgres.Identity {
	return e.GetCopyIdentity(e.Node.Shard, e.Node.Site)
}

// GetCopyIdentity returns the identity of the copy of shard at site.
func (e *Environment) GetCopyIdentity(shard, site string) postgres.Identity {
	return postgres.NewIdentity(e.GetMigrationID(), shard, site)
}

// GetMigrationID returns a name for the migration that is derived from its secret key.
func (e *Environment) GetMigrationID() string {
	return fmt.Sprintf("%x", e.Identity.DeriveKey("migration identity")[:8])
}

// CreateDirectory returns the path of a service's subdirectory of the data directory, creating it if necessary.
func (e *Environment) CreateDirectory(name string) (string, error) {
	path := filepath.Join(e.Node.DataDirectory, name)
	return path, statefile.CreateDirectory(path)
}
