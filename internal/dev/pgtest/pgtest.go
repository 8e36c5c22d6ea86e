// Package pgtest starts real, temporary PostgreSQL servers for tests. Every helper fails the test on an error,
// and everything that it creates is removed when the test ends.
//
// A server has wal_level=logical and fsync=off (which a killed process survives), and requires a password from
// every role.
package pgtest

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/process"
)

const (
	stopTimeout  = 10 * time.Second
	logTailBytes = 3000
)

// Server is a server that belongs to a test. The embedded server provides Kill, Pause, Resume, Address,
// AlterSystem and Config.
type Server struct {
	*pgserver.Server
	databaseCount atomic.Int64
}

// Option changes a server's configuration before it is created.
type Option func(testing.TB, *pgserver.Config)

// WithSetting sets a parameter in postgresql.conf.
func WithSetting(name, value string) Option {
	return func(_ testing.TB, config *pgserver.Config) { config.Settings[name] = value }
}

// WithVersion selects the programs of GetBinDirectory(majorVersion).
func WithVersion(majorVersion int) Option {
	return func(t testing.TB, config *pgserver.Config) { config.BinDirectory = GetBinDirectory(t, majorVersion) }
}

// GetBinDirectory returns the programs of a major version: LAGPROOF_POSTGRES<majorVersion>_BIN, else the
// default programs if they have that version. Otherwise it skips the test.
func GetBinDirectory(t testing.TB, majorVersion int) string {
	t.Helper()
	variable := fmt.Sprintf("LAGPROOF_POSTGRES%d_BIN", majorVersion)
	if directory := os.Getenv(variable); directory != "" {
		return directory
	}
	directory, err := pgserver.FindBinDirectory(t.Context())
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), filepath.Join(directory, "postgres"), "--version").Output()
	require.NoError(t, err)
	var defaultVersion int
	_, err = fmt.Sscanf(string(output), "postgres (PostgreSQL) %d", &defaultVersion)
	require.NoError(t, err)
	if defaultVersion != majorVersion {
		t.Skipf("%s is not set, and the default PostgreSQL has version %d", variable, defaultVersion)
	}
	return directory
}

// Start creates and starts a server, in about a second.
func Start(t testing.TB, options ...Option) *Server {
	t.Helper()
	binDirectory, err := pgserver.FindBinDirectory(t.Context())
	require.NoError(t, err)
	config := pgserver.Config{
		BinDirectory: binDirectory,
		Password:     rand.Text(),
		Settings:     map[string]string{"fsync": "off", "shared_buffers": "32MB"},
	}
	for _, option := range options {
		option(t, &config)
	}
	server := newServer(t, config)
	require.NoError(t, server.Init(t.Context()))
	require.NoError(t, server.Start(t.Context()))
	return server
}

func newServer(t testing.TB, config pgserver.Config) *Server {
	t.Helper()
	port, err := loopback.ReservePort(t.Context())
	require.NoError(t, err)
	directory := t.TempDir()
	config.Port = port.Number
	config.DataDirectory = filepath.Join(directory, "data")
	config.LogPath = filepath.Join(directory, "postgres.log")
	server := &Server{Server: pgserver.New(config)}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of PostgreSQL server %s:\n%s",
				server.Address(), process.ReadLogTail(config.LogPath, logTailBytes))
		}
		server.StopImmediately()
		port.Release()
	})
	return server
}

// DSN returns a superuser connection URI for the database "postgres". It already has a query string.
func (s *Server) DSN() string { return s.GetDSN(pgserver.MaintenanceDatabase) }

// GetRoleDSN returns a connection URI for the database "postgres" with another role's credentials.
func (s *Server) GetRoleDSN(role, password string) string {
	return pgserver.FormatDSN(role, password, pgserver.MaintenanceDatabase, s.Address())
}

// GetFailoverDSN returns a multi-host form of DSN that selects whichever of s and standby is primary.
func (s *Server) GetFailoverDSN(standby *Server) string {
	return pgserver.FormatDSN(pgserver.Superuser, s.Config().Password, pgserver.MaintenanceDatabase,
		s.Address(), standby.Address())
}

// CreateDatabase creates an empty database and returns its superuser connection URI. It is safe for
// concurrent use, and much faster than Start.
func (s *Server) CreateDatabase(t testing.TB) string {
	t.Helper()
	name := fmt.Sprintf("test%d", s.databaseCount.Add(1))
	_, err := s.RunSQL(t.Context(), pgserver.MaintenanceDatabase, "CREATE DATABASE "+name)
	require.NoError(t, err)
	return s.GetDSN(name)
}

// Restart shuts the server down cleanly if it is running, and starts it on the same port.
func (s *Server) Restart(t testing.TB) {
	t.Helper()
	s.RunWhileStopped(t, func() {})
}

// RunWhileStopped shuts the server down cleanly, calls action, and starts the server. The action may change
// the files under Config().DataDirectory.
func (s *Server) RunWhileStopped(t testing.TB, action func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), stopTimeout)
	defer cancel()
	s.Stop(ctx)
	action()
	require.NoError(t, s.Start(t.Context()))
}

// Crash kills the server with SIGKILL and starts it again, through crash recovery.
func (s *Server) Crash(t testing.TB) {
	t.Helper()
	s.Kill()
	require.NoError(t, s.Start(t.Context()))
}

// SaveDisk copies the data directory during a restart. The returned function restarts the server from that
// copy, as after the restoration of an old disk.
func (s *Server) SaveDisk(t testing.TB) (restore func()) {
	t.Helper()
	current, saved := s.Config().DataDirectory, filepath.Join(t.TempDir(), "data")
	s.RunWhileStopped(t, func() {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", current, saved).Run())
	})
	return func() {
		s.StopImmediately()
		require.NoError(t, os.RemoveAll(current))
		require.NoError(t, os.Rename(saved, current))
		require.NoError(t, s.Start(t.Context()))
	}
}

// StartStandby starts the server's physical synchronous standby.
func (s *Server) StartStandby(t testing.TB) *Server {
	t.Helper()
	standby := newServer(t, s.Config())
	require.NoError(t, standby.StartAsStandby(t.Context(), s.Server))
	return standby
}

// FailOver ends the server without a checkpoint and promotes standby, which then commits without a standby.
func (s *Server) FailOver(t testing.TB, standby *Server) {
	t.Helper()
	s.StopImmediately()
	require.NoError(t, standby.AlterSystem(t.Context(), "synchronous_standby_names", ""))
	require.NoError(t, standby.Promote(t.Context()))
}

// Connect opens a connection that is closed when the test ends.
func Connect(t testing.TB, dsn string) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

// Exec runs sql on a new connection. Without arguments, sql may hold several statements.
func Exec(t testing.TB, dsn, sql string, arguments ...any) {
	t.Helper()
	connection := Connect(t, dsn)
	_, err := connection.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err, sql)
	require.NoError(t, connection.Close(t.Context()))
}

// QueryValue runs sql on a new connection and returns the only column of its first row.
func QueryValue[T any](t testing.TB, dsn, sql string, arguments ...any) T {
	t.Helper()
	connection := Connect(t, dsn)
	var value T
	require.NoError(t, connection.QueryRow(t.Context(), sql, arguments...).Scan(&value), sql)
	require.NoError(t, connection.Close(t.Context()))
	return value
}
