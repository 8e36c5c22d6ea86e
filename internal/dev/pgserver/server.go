// Package pgserver creates and controls local PostgreSQL servers, for the local cluster and for tests.
// A server listens on one TCP port, requires SCRAM from every role, and ends with the process that
// started it.
package pgserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/process"
)

const (
	// Superuser is the name of the bootstrap superuser.
	Superuser = "postgres"
	// MaintenanceDatabase exists on every server.
	MaintenanceDatabase = "postgres"

	pollInterval = 20 * time.Millisecond
	logTailBytes = 2000
)

// Config describes one server. Paths are absolute.
type Config struct {
	BinDirectory  string
	DataDirectory string
	LogPath       string
	// Host, if set, is the name by which other machines reach the server, which then listens on every
	// interface instead of loopback.
	Host string
	Port int
	// Password is the password of Superuser. A standby has that of its primary.
	Password string
	// Settings are written to postgresql.conf at each start, over the package's defaults.
	Settings map[string]string
	// InitdbArguments are appended to the arguments of initdb.
	InitdbArguments []string
	// InheritedSlot optionally names a logical slot that StartAsStandby copies from the primary, with its WAL.
	InheritedSlot string
}

// Server is one PostgreSQL server, running or not. Methods that start, stop or signal it must not be called
// concurrently.
type Server struct {
	config     Config
	postmaster *process.Process
}

// New returns a server that is not running. It does no I/O.
func New(config Config) *Server { return &Server{config: config} }

// Config returns the server's configuration.
func (s *Server) Config() Config { return s.config }

// Address returns the server's "host:port".
func (s *Server) Address() string {
	return net.JoinHostPort(s.getHost(), strconv.Itoa(s.config.Port))
}

func (s *Server) getHost() string { return cmp.Or(s.config.Host, loopback.Host) }

// GetDSN returns a superuser connection URI for database.
func (s *Server) GetDSN(database string) string {
	return FormatDSN(Superuser, s.config.Password, database, s.Address())
}

// FormatDSN returns a connection URI. With several addresses it selects the server that is not a standby.
func FormatDSN(user, password, database string, addresses ...string) string {
	uri := url.URL{
		Scheme: "postgres", User: url.UserPassword(user, password), Host: strings.Join(addresses, ","),
		Path: "/" + database, RawQuery: "sslmode=disable",
	}
	if len(addresses) > 1 {
		uri.RawQuery += "&target_session_attrs=primary"
	}
	return uri.String()
}

// Init replaces the data directory with a new, empty database cluster.
func (s *Server) Init(ctx context.Context) error {
	if err := s.Wipe(); err != nil {
		return err
	}
	arguments := []string{"--no-sync", "--encoding=UTF8", "--locale=C.UTF-8", "--username=" + Superuser}
	if err := s.runProgram(ctx, "", "initdb", append(arguments, s.config.InitdbArguments...)...); err != nil {
		return err
	}
	setPassword := fmt.Sprintf("ALTER ROLE %s PASSWORD %s\n", Superuser, quoteLiteral(s.config.Password))
	err := s.runProgram(ctx, setPassword, "postgres", "--single", "-F", "-c", "exit_on_error=on",
		"-c", "password_encryption=scram-sha-256", MaintenanceDatabase)
	if err != nil {
		return err
	}
	return s.writeFile("pg_hba.conf", "host all,replication all all scram-sha-256\n")
}

// Wipe stops the server without a checkpoint and leaves its data directory empty.
func (s *Server) Wipe() error {
	s.StopImmediately()
	if err := EmptyDirectory(s.config.DataDirectory); err != nil {
		return err
	}
	return errors.Join(os.Chmod(s.config.DataDirectory, 0o700), setServerOwner(s.config.DataDirectory))
}

// MoveData moves the files of a server that has ended into the new directory destination, on which another Server can
// start. The data directory, which may be a mount point, is left empty.
func (s *Server) MoveData(ctx context.Context, destination string) error {
	err := errors.Join(os.RemoveAll(s.getLockFilePath()), os.Mkdir(destination, 0o700), setServerOwner(destination))
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "find", s.config.DataDirectory, "-mindepth", "1", "-maxdepth", "1",
		"-exec", "mv", "-t", destination, "{}", "+")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("move %s to %s: %w: %s", s.config.DataDirectory, destination, err, output)
	}
	return nil
}

// EmptyDirectory creates directory or removes its entries. Unlike os.RemoveAll, it accepts a mount point.
func EmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// IsInitialized reports whether the data directory holds a database cluster.
func (s *Server) IsInitialized() bool { return s.hasFile("global/pg_control") }

// IsRunning reports whether the postmaster exists, paused or not.
func (s *Server) IsRunning() bool { return s.postmaster.IsRunning() }

// Start starts the server unless it is running, and waits until it accepts connections.
func (s *Server) Start(ctx context.Context) error {
	if s.IsRunning() {
		return nil
	}
	if s.postmaster != nil {
		// The previous postmaster has ended, but PostgreSQL trusts its lock file if the PID has been reused.
		if err := os.RemoveAll(s.getLockFilePath()); err != nil {
			return err
		}
	}
	if err := s.writeSettings(); err != nil {
		return err
	}
	err := s.withCommand(context.WithoutCancel(ctx), "postgres", nil, func(command *exec.Cmd) (err error) {
		s.postmaster, err = process.Start(command, s.config.LogPath, syscall.SIGQUIT)
		return err
	})
	if err != nil {
		return err
	}
	return s.WaitUntil(ctx, "true")
}

// Stop shuts the server down cleanly ("fast" mode). It kills the server when ctx ends first.
func (s *Server) Stop(ctx context.Context) { s.postmaster.Stop(ctx, syscall.SIGINT) }

// StopImmediately ends the server without a checkpoint ("immediate" mode).
func (s *Server) StopImmediately() { s.postmaster.Stop(context.Background(), syscall.SIGQUIT) }

// Kill sends SIGKILL to every process of the server. The next Start runs crash recovery.
func (s *Server) Kill() {
	if s.IsRunning() {
		s.unlinkSharedMemory()
	}
	s.postmaster.Kill()
}

// unlinkSharedMemory makes the running server's System V segment end with its processes. Otherwise a killed
// server that never starts again would leak it.
func (s *Server) unlinkSharedMemory() {
	const segmentLineIndex = 6
	content, _ := os.ReadFile(s.getLockFilePath())
	if lines := strings.Split(string(content), "\n"); len(lines) > segmentLineIndex {
		var key, segmentID int
		if _, err := fmt.Sscan(lines[segmentLineIndex], &key, &segmentID); err == nil {
			_, _ = unix.SysvShmCtl(segmentID, unix.IPC_RMID, nil)
		}
	}
}

// Pause sends SIGSTOP to every process of the server.
func (s *Server) Pause() { s.postmaster.Pause() }

// Resume reverses Pause.
func (s *Server) Resume() { s.postmaster.Resume() }

// RunSQL runs each statement in database as the superuser, on one new connection, and returns the first value
// of the last row that any of them returned.
func (s *Server) RunSQL(ctx context.Context, database string, statements ...string) (string, error) {
	connection, err := pgconn.Connect(ctx, s.GetDSN(database))
	if err != nil {
		return "", err
	}
	defer func() { _ = connection.Close(ctx) }()
	value := ""
	for _, statement := range statements {
		result := connection.ExecParams(ctx, statement, nil, nil, nil, nil).Read()
		if result.Err != nil {
			return "", fmt.Errorf("server %s: %w", s.Address(), result.Err)
		}
		if len(result.Rows) > 0 {
			value = string(result.Rows[len(result.Rows)-1][0])
		}
	}
	return value, nil
}

// WaitUntil waits until the SQL expression condition is true in the maintenance database.
func (s *Server) WaitUntil(ctx context.Context, condition string) error {
	// A server that this process has never started may be running elsewhere.
	for s.postmaster == nil || s.IsRunning() {
		value, err := s.RunSQL(ctx, MaintenanceDatabase, "SELECT "+condition)
		if value == "t" {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %q on server %s: %w", condition, s.Address(), errors.Join(ctx.Err(), err))
		case <-time.After(pollInterval):
		}
	}
	return fmt.Errorf("server %s is not running; %s ends with:\n%s",
		s.Address(), s.config.LogPath, process.ReadLogTail(s.config.LogPath, logTailBytes))
}

// AlterSystem sets a reloadable setting durably, and signals the server to reload.
func (s *Server) AlterSystem(ctx context.Context, name, value string) error {
	_, err := s.RunSQL(ctx, MaintenanceDatabase,
		fmt.Sprintf("ALTER SYSTEM SET %s = %s", name, quoteLiteral(value)), "SELECT pg_reload_conf()")
	return err
}

func (s *Server) writeSettings() error {
	settings := map[string]string{
		"listen_addresses":            loopback.Host,
		"port":                        strconv.Itoa(s.config.Port),
		"unix_socket_directories":     "",
		"timezone":                    "UTC",
		"log_timezone":                "UTC",
		"log_line_prefix":             "%m [%p] %a ",
		"log_checkpoints":             "off",
		"default_text_search_config":  "pg_catalog.english",
		"password_encryption":         "scram-sha-256",
		"max_connections":             "300",
		"max_prepared_transactions":   "16",
		"max_locks_per_transaction":   "256",
		"wal_level":                   "logical",
		"max_wal_senders":             "32",
		"max_replication_slots":       "32",
		"max_slot_wal_keep_size":      "16GB",
		"dynamic_shared_memory_type":  "mmap",
		"min_wal_size":                "32MB",
		"wal_retrieve_retry_interval": "100ms",
	}
	if s.config.Host != "" {
		settings["listen_addresses"] = "*"
	}
	maps.Copy(settings, s.config.Settings)
	var content strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&content, "%s = %s\n", name, quoteLiteral(settings[name]))
	}
	return s.writeFile("postgresql.conf", content.String())
}

func (s *Server) writeFile(name, content string) error {
	path := filepath.Join(s.config.DataDirectory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		return err
	}
	return setServerOwner(path)
}

func (s *Server) getLockFilePath() string {
	return filepath.Join(s.config.DataDirectory, "postmaster.pid")
}

func (s *Server) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(s.config.DataDirectory, name))
	return err == nil
}

func quoteLiteral(value string) string { return "'" + strings.ReplaceAll(value, "'", "''") + "'" }
