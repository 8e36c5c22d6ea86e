package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// otherHostsTimeout is how long the choice of a primary waits for the other hosts once a usable one has answered.
	otherHostsTimeout = 500 * time.Millisecond
	// startTimeSQL is an expression that identifies one run of one server, whatever the session's settings.
	startTimeSQL = "pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex')"
)

// host is one address of a copy's connection string.
type host struct {
	network, address string
	// config reaches this host alone, even if it is a standby.
	config *pgx.ConnConfig
	// tlsConfig is nil if the connection string permits only plaintext. It lacks the client certificate, which pgx adds
	// to its own connections, so that no client logs in with lagproof's.
	tlsConfig       *tls.Config
	allowsPlaintext bool
	// probe is the connection of CheckOtherHosts, or nil. Copy.probeMutex guards it.
	probe *pgx.Conn
	// isUnreachable is set if the latest probe has failed.
	isUnreachable atomic.Bool
}

// serverRun is one run of the server at a host, from its start or promotion.
type serverRun struct {
	host      *host
	startTime string
	systemID  int64
	version   dialect.Version
	// timeline is 0 on a standby.
	timeline int32
}

func (r serverRun) isPrimary() bool { return r.timeline > 0 }

// supersedes reports whether r was promoted while other was the primary, or later. An old disk that is
// restored at the same host does not count, because the log store brings it forward.
func (r serverRun) supersedes(other serverRun) bool {
	return r.host != other.host && r.systemID == other.systemID && r.timeline > other.timeline
}

// splitHosts returns the hosts of config. Each retains the alternatives of its sslmode.
func splitHosts(config *pgx.ConnConfig, dial rpc.DialFunc) (hosts []*host) {
	for _, single := range postgres.SplitByHost(config) {
		network, address := pgconn.NetworkAddress(single.Host, single.Port)
		tlsConfig, allowsPlaintext := single.TLSConfig, single.TLSConfig == nil
		for _, fallback := range single.Fallbacks {
			tlsConfig, allowsPlaintext = cmp.Or(tlsConfig, fallback.TLSConfig), allowsPlaintext || fallback.TLSConfig == nil
		}
		single.ValidateConnect = postgres.AllowAnyBytes
		single.DialFunc = pgconn.DialFunc(dial)
		// dial must see host names, because routes may refer to them.
		single.LookupFunc = func(_ context.Context, name string) ([]string, error) { return []string{name}, nil }
		hosts = append(hosts, &host{
			network: network, address: address, config: single, tlsConfig: tlsConfig, allowsPlaintext: allowsPlaintext,
		})
	}
	return hosts
}

func (h *host) readServerRun(ctx context.Context, connection *pgx.Conn) (serverRun, error) {
	run := serverRun{host: h, version: dialect.GetVersion(connection.PgConn())}
	err := connection.QueryRow(ctx, "SELECT "+startTimeSQL+
		", system_identifier, CASE WHEN pg_is_in_recovery() THEN 0 ELSE "+
		postgres.TimelineSQL+" END FROM pg_control_system()", pgx.QueryExecModeExec).Scan(&run.startTime,
		&run.systemID, &run.timeline)
	return run, err
}

// connectMonitor returns a monitor of candidate, or an error unless that is a primary.
func (c *Copy) connectMonitor(ctx context.Context, candidate *host) (*monitor, error) {
	ctx, cancel := context.WithTimeout(ctx, candidate.config.ConnectTimeout+monitorTimeout)
	defer cancel()
	connection, err := pgx.ConnectConfig(ctx, candidate.config)
	if err != nil {
		return nil, err
	}
	created := &monitor{connection: connection}
	if created.run, err = candidate.readServerRun(ctx, connection); err == nil {
		c.recordServerRun(created.run)
		if !created.run.isPrimary() {
			err = pgconn.ErrStandbyConnection
		} else if len(c.hosts) > 1 {
			created.identity, err = postgres.ReadUsableIdentity(ctx, connection.PgConn(), c.identity)
		}
	}
	if err != nil {
		postgres.Close(connection)
		return nil, fmt.Errorf("%s: %w", candidate.address, err)
	}
	if _, isEncrypted := connection.PgConn().Conn().(*tls.Conn); isEncrypted {
		created.tlsConfig = candidate.tlsConfig
	}
	return created, nil
}

// findPrimary returns a monitor of a primary that no other has superseded. It prefers one with the copy's
// identity, and then the order of the connection string.
func (c *Copy) findPrimary(ctx context.Context) (*monitor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.interruptMonitor.Store(&cancel)
	monitors, failures := make([]*monitor, len(c.hosts)), make([]error, len(c.hosts))
	var tasks sync.WaitGroup
	for index, candidate := range c.hosts {
		tasks.Go(func() {
			monitors[index], failures[index] = c.connectMonitor(ctx, candidate)
			if failures[index] == nil && c.isUsable(monitors[index]) {
				time.AfterFunc(c.getOtherHostsTimeout(monitors[index].run), cancel)
			}
		})
	}
	tasks.Wait()
	var chosen *monitor
	for index, candidate := range monitors {
		if candidate == nil {
			continue
		}
		failures[index] = c.checkNotSuperseded(candidate.run)
		if failures[index] == nil && (chosen == nil ||
			chosen.identity != c.identity && candidate.identity == c.identity) {
			chosen, candidate = candidate, chosen
		}
		if candidate != nil {
			postgres.Close(candidate.connection)
		}
	}
	if chosen == nil {
		return nil, fmt.Errorf("find the primary server: %w", errors.Join(failures...))
	}
	return chosen, nil
}

// isUsable reports whether found is a reason to stop waiting for the other hosts.
func (c *Copy) isUsable(found *monitor) bool {
	return c.checkNotSuperseded(found.run) == nil && (found.identity == c.identity || !c.isMigrationRunning())
}

// getOtherHostsTimeout returns 0 if found has superseded a primary at every other host, which may never answer.
func (c *Copy) getOtherHostsTimeout(found serverRun) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range c.hosts {
		if run := c.latestRuns[other]; other != found.host && (!run.isPrimary() || !found.supersedes(run)) {
			return otherHostsTimeout
		}
	}
	return 0
}

// recordServerRun replaces what is known about the host of run, and reports whether that changed.
func (c *Copy) recordServerRun(run serverRun) (isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNew, c.latestRuns[run.host] = c.latestRuns[run.host] != run, run
	return isNew
}

// checkNotSuperseded also refuses run while its successor is unreachable, which has writes that run lacks.
func (c *Copy) checkNotSuperseded(run serverRun) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range c.latestRuns {
		if other.supersedes(run) {
			return fmt.Errorf("server %s is a deposed primary: it has timeline %d, and %s was promoted to timeline %d",
				run.host.address, run.timeline, other.host.address, other.timeline)
		}
	}
	return nil
}

// CheckOtherHosts leaves the monitored server as soon as another host has been promoted, whether that
// server still answers or has become silent.
func (c *Copy) CheckOtherHosts(ctx context.Context) {
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	var tasks sync.WaitGroup
	for _, other := range c.hosts {
		if monitored := c.monitoredRun.Load(); monitored != nil && other != monitored.host {
			tasks.Go(func() {
				run, err := other.probeServerRun(ctx)
				if other.isUnreachable.Store(err != nil); err == nil {
					c.recordOtherHost(run, *monitored)
				}
			})
		}
	}
	tasks.Wait()
}

// recordOtherHost leaves monitored if run has superseded it.
func (c *Copy) recordOtherHost(run, monitored serverRun) {
	if c.recordServerRun(run) && run.supersedes(monitored) {
		(*c.interruptMonitor.Load())()
		c.closeConnections(run.supersedes)
	}
}

func (h *host) probeServerRun(ctx context.Context) (run serverRun, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	if h.probe == nil || h.probe.IsClosed() {
		if h.probe, err = pgx.ConnectConfig(ctx, h.config); err != nil {
			return run, err
		}
	}
	return h.readServerRun(ctx, h.probe)
}

func (c *Copy) closeProbes() {
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	for _, probed := range c.hosts {
		if probed.probe != nil {
			postgres.Close(probed.probe)
		}
	}
}

// IsOnLoopback reports whether every host is reached over loopback TCP, so that a server trusts a client's
// connection no more than any other local process.
func (c *Copy) IsOnLoopback() bool {
	return !slices.ContainsFunc(c.hosts, func(listed *host) bool {
		return listed.config.Host != "localhost" && !net.ParseIP(listed.config.Host).IsLoopback()
	})
}
