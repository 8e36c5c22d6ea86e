package scrub

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	stateFormatVersion = 1
	serverFileName     = "server.json"
	reconnectDelay     = 250 * time.Millisecond
)

// serverQuery identifies the storage of the server. The identity ends with the server's process, because only a read
// reveals a file that changed while the server was down, with or without data checksums.
const serverQuery = `
	SELECT concat_ws('/', (pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
			pg_postmaster_start_time()),
		clock_timestamp() - pg_postmaster_start_time(), current_setting('data_checksums')::boolean,
		pg_size_bytes(current_setting('shared_buffers')), ` + processSQL

// serverStorage says which reads are evidence about the storage of the copy's current server.
type serverStorage struct {
	// Identity is the result of serverQuery. It is empty while the agent has no connection.
	Identity string `json:"identity"`
	// ValidFrom is, by the agent's clock, the earliest start of such a read.
	ValidFrom time.Time `json:"valid_from"`
	// AsStandby has, by table OID, the evidence from before the promotion of the server.
	AsStandby map[uint32]standbyEvidence `json:"as_standby,omitempty"`

	hasChecksums      bool
	sharedBuffersSize int64
}

// isCoveredBy reports whether a read that began at readTime is evidence. A time in the future is not, because
// the clock has jumped.
func (s serverStorage) isCoveredBy(readTime time.Time) bool {
	return s.Identity != "" && !readTime.Before(s.ValidFrom) && !readTime.Round(0).After(time.Now())
}

// watchServer maintains s.server. It keeps a connection open, whose loss reveals a restart without polling.
func (s *Service) watchServer(ctx context.Context) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.env.Node.Site) }
	if _, err := topology.WaitUntil(ctx, s.env.Topology, isRunning); err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, isRunning)
	defer cancel()
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "scrub")
	if err != nil {
		// The status of the copy already reports a server that is down.
		_ = host.Sleep(ctx, reconnectDelay)
		return nil
	}
	defer postgres.Close(conn)

	var identity, process string
	var uptime time.Duration
	var hasChecksums bool
	var sharedBuffersSize int64
	if err := conn.QueryRow(ctx, serverQuery).Scan(&identity, &uptime, &hasChecksums, &sharedBuffersSize, &process); err != nil {
		return fmt.Errorf("identify the server: %w", err)
	}
	storage, err := s.recordServer(identity, process, uptime)
	if err != nil {
		return err
	}
	storage.hasChecksums, storage.sharedBuffersSize = hasChecksums, sharedBuffersSize
	defer s.publishServer(serverStorage{})
	for !time.Now().Before(storage.ValidFrom) {
		s.publishServer(storage)
		waitContext, cancelWait := context.WithTimeout(ctx, time.Minute)
		err := conn.PgConn().WaitForNotification(waitContext)
		cancelWait()
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return nil
}

// recordServer returns the stored serverStorage if it has identity, and otherwise stores a new one.
func (s *Service) recordServer(identity, process string, uptime time.Duration) (storage serverStorage, err error) {
	isFound, now := s.loadState(serverFileName, &storage), time.Now().Round(0)
	if storage.Identity == identity && !storage.ValidFrom.After(now) {
		return storage, nil
	}
	storage = serverStorage{Identity: identity, ValidFrom: now, AsStandby: s.loadStandbyEvidence(process, now.Add(-max(uptime, 0)))}
	if !isFound {
		storage.ValidFrom = now.Add(-max(uptime, 0))
	}
	return storage, s.saveState(serverFileName, storage)
}

func (s *Service) publishServer(storage serverStorage) {
	s.server.Update(func(current *serverStorage) { *current = storage })
	if running, _ := s.scheduler.Get(); running != nil {
		running.notify()
	}
}

// loadState treats an unreadable file as absent, because new reads replace all of the scrub's state.
func (s *Service) loadState(fileName string, value any) (isFound bool) {
	isFound, err := statefile.Load(filepath.Join(s.directory, fileName), stateFormatVersion, value)
	if err != nil {
		s.env.Logger.Warn("ignoring the stored state of the scrub", "file", fileName, "error", err)
	}
	return isFound && err == nil
}

func (s *Service) saveState(fileName string, value any) error {
	return statefile.Save(filepath.Join(s.directory, fileName), stateFormatVersion, value)
}
