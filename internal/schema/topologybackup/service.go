// Package topologybackup keeps the topology in the database of each copy that can be a primary, and recovers it.
// The nodes' disks can be empty or old while that database has opened in a later epoch.
//
// Recovering from that backup needs one node, of any site, that has kept its data directory.
package topologybackup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// reportTimeout is below the timeouts of the callers of ReportEndpoint.
	reportTimeout = 3 * time.Second
	// backgroundTimeout allows for a distant database. A report that times out relies on the cache that Run has checked.
	backgroundTimeout = 30 * time.Second
	// retryInterval applies while the database is down or has no backup table.
	retryInterval       = 2 * time.Second
	markerFormatVersion = 1
)

var errNoBackupTable = errors.New("table lagproof.topology_backup is not installed")

// Service runs on agents and log stores.
type Service struct {
	environment *host.Environment
	// markerPath exists once the topology cache has been compared with the database. It holds the run ID.
	markerPath string
	// hasReadDatabase is markerPath for this process alone.
	hasReadDatabase atomic.Bool
}

// New registers ReportEndpoint.
func New(environment *host.Environment) (*Service, error) {
	service := &Service{
		environment: environment, markerPath: filepath.Join(environment.Node.DataDirectory, "topology-checked.json"),
	}
	ReportEndpoint.Handle(environment.Server, service.createReport)
	return service, nil
}

// Run synchronizes the database with each state until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		known, changed := s.environment.Topology.Get()
		var retry <-chan time.Time
		if s.canBePrimary() && known.IsRunningAt(s.environment.Node.Site) {
			// The status reports a database that is down.
			if _, err := s.synchronize(ctx, backgroundTimeout); err != nil {
				s.environment.Logger.Debug("the topology is not saved in the database", "error", err)
				retry = time.After(retryInterval)
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Service) canBePrimary() bool {
	node := s.environment.Node
	return len(s.environment.Config.SelectNodes(config.RoleLogStore, node.Shard, node.Site)) > 0
}

func (s *Service) createReport(ctx context.Context, callerState topology.State) (report Report, err error) {
	store := s.environment.Topology
	store.Advance(callerState)
	if known, _ := store.Get(); s.canBePrimary() && known.Phase != topology.PhaseStopped {
		report.Fence, err = s.synchronize(ctx, reportTimeout)
		report.IsCacheOnly = report.Fence.Mode == "" && !s.hasReadDatabase.Load()
	}
	report.Topology, _ = store.Get()
	// The cache stands in for a database that is down, unless it is new or the database may just have opened.
	attempt := report.Topology.Cutover
	canHaveOpened := attempt.Phase == topology.CutoverPreparing && attempt.TargetSite == s.environment.Node.Site
	if err == nil || errors.Is(err, errNoBackupTable) || report.Fence.Mode != "" ||
		report.Topology.Phase == topology.PhaseIdle || !canHaveOpened && s.isCacheChecked(report.Topology) {
		return report, nil
	}
	return Report{}, fmt.Errorf("its database may have opened after epoch %d, and cannot be read: %w",
		report.Topology.Epoch, err)
}

// synchronize gives both this node and its database the later of their states, and returns the fence if it was read.
func (s *Service) synchronize(ctx context.Context, timeout time.Duration) (fence.State, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := postgres.Connect(ctx, s.environment.GetDatabase(), "topology backup")
	if err != nil {
		return fence.State{}, err
	}
	defer postgres.Close(connection)
	var hasFence, hasBackup bool
	if err := connection.QueryRow(ctx, "SELECT to_regclass('lagproof.fence') IS NOT NULL, "+
		"to_regclass('lagproof.topology_backup') IS NOT NULL").Scan(&hasFence, &hasBackup); err != nil {
		return fence.State{}, err
	}
	var copyFence fence.State
	if hasFence {
		if copyFence, err = fence.Read(ctx, connection); err != nil {
			return fence.State{}, err
		}
	}
	// Without a run ID, a saved state cannot be told from that of an uninstalled migration.
	if known, _ := s.environment.Topology.Get(); known.Phase != topology.PhaseRunning {
		s.hasReadDatabase.Store(copyFence.Epoch <= known.Epoch)
		return copyFence, nil
	}
	if err = errNoBackupTable; hasBackup {
		err = s.exchangeStates(ctx, connection)
	}
	known, _ := s.environment.Topology.Get()
	s.hasReadDatabase.Store(copyFence.Epoch <= known.Epoch)
	if copyFence.Epoch <= known.Epoch && !s.isCacheChecked(known) {
		err = errors.Join(err, statefile.Save(s.markerPath, markerFormatVersion, known.RunID))
	}
	return copyFence, err
}

func (s *Service) exchangeStates(ctx context.Context, connection *pgx.Conn) error {
	var content []byte
	if err := connection.QueryRow(ctx, "SELECT content FROM lagproof.topology_backup").Scan(&content); err != nil {
		return fmt.Errorf("read lagproof.topology_backup: %w", err)
	}
	store := s.environment.Topology
	known, _ := store.Get()
	// A copy that uninstall left fenced still has the state of an earlier migration, which is replaced.
	var saved topology.State
	if json.Unmarshal(content, &saved) == nil && saved.RunID == known.RunID && !known.Supersedes(saved) {
		store.Advance(saved)
		return nil
	}
	nextContent, err := json.Marshal(known)
	if err != nil {
		return err
	}
	// The commit of the next fence transition or of any client's write flushes this one too.
	if _, err := connection.Exec(ctx, "SET synchronous_commit = off"); err != nil {
		return err
	}
	result, err := connection.Exec(ctx,
		"UPDATE lagproof.topology_backup SET content = $1 WHERE content IS NOT DISTINCT FROM $2", nextContent, content)
	if err == nil && result.RowsAffected() == 0 {
		return s.exchangeStates(ctx, connection) // Another node of this copy saved its state first.
	}
	return err
}

func (s *Service) isCacheChecked(known topology.State) bool {
	var runID string
	isFound, err := statefile.Load(s.markerPath, markerFormatVersion, &runID)
	return isFound && err == nil && runID == known.RunID
}
