package postgres

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	failoverPollInterval = 250 * time.Millisecond
	startTimeSQL         = "extract(epoch FROM pg_postmaster_start_time())::text"
)

var errDeposed = errors.New("another host of the connection string has been promoted to a later timeline")

// deposedServers makes this process leave a primary whose standby was promoted, even if it still runs or is silent.
var deposedServers = serverRegistry{
	startTimes: map[string]string{}, sockets: map[string][]weak.Pointer[net.TCPConn]{}, deposals: map[string]chan struct{}{},
}

// serverRegistry is keyed by IP address and port.
type serverRegistry struct {
	mutex sync.Mutex
	// startTimes identifies the deposed run of each server.
	startTimes map[string]string
	sockets    map[string][]weak.Pointer[net.TCPConn]
	// deposals has the channel that the next deposal of each server closes.
	deposals map[string]chan struct{}
}

func (r *serverRegistry) getNextDeposal(address string) chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deposals[address] == nil {
		r.deposals[address] = make(chan struct{})
	}
	return r.deposals[address]
}

// abortDialsAtDeposal returns dial for a single connection. Its dials to a server fail once that server has been deposed
// since the first of them. Otherwise pgx would try for 15 s to send a cancel request for a closed connection to a silent
// host, and that connection would count against the size of its pool meanwhile.
func (r *serverRegistry) abortDialsAtDeposal(dial pgconn.DialFunc) pgconn.DialFunc {
	var deposals sync.Map
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		deposal, _ := deposals.LoadOrStore(address, r.getNextDeposal(address))
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-deposal.(chan struct{}):
				cancel()
			case <-ctx.Done():
			}
		}()
		return dial(ctx, network, address)
	}
}

// trackSockets returns dial, except that deposeServer can close its connections.
func (r *serverRegistry) trackSockets(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if socket, isTCP := connection.(*net.TCPConn); isTCP && err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			address := socket.RemoteAddr().String()
			isCollected := func(pointer weak.Pointer[net.TCPConn]) bool { return pointer.Value() == nil }
			r.sockets[address] = append(slices.DeleteFunc(r.sockets[address], isCollected), weak.Make(socket))
		}
		return connection, err
	}
}

// deposeServer closes every connection to a run of a server, and returns false if it was deposed before.
func (r *serverRegistry) deposeServer(run serverRun) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTimes[run.address] == run.startTime {
		return false
	}
	r.startTimes[run.address] = run.startTime
	for _, pointer := range r.sockets[run.address] {
		if socket := pointer.Value(); socket != nil {
			_ = socket.Close()
		}
	}
	delete(r.sockets, run.address)
	if deposal := r.deposals[run.address]; deposal != nil {
		close(deposal)
		delete(r.deposals, run.address)
	}
	return true
}

// checkNotDeposed returns errDeposed until the server restarts.
func (r *serverRegistry) checkNotDeposed(ctx context.Context, connection *pgconn.PgConn) error {
	r.mutex.Lock()
	startTime := r.startTimes[connection.Conn().RemoteAddr().String()]
	r.mutex.Unlock()
	if startTime == "" {
		return nil
	}
	results, err := connection.Exec(ctx, "SELECT "+startTimeSQL).ReadAll()
	if err == nil && string(results[0].Rows[0][0]) == startTime {
		return errDeposed
	}
	return err
}

// serverRun is what a host reported about itself. timeline is 0 for a standby.
type serverRun struct {
	address, startTime string
	systemIdentifier   int64
	timeline           int32
}

// WatchFailover polls each host of database until ctx ends. When one answers as the primary of a later timeline than
// another had, this process closes its connections to that other server and refuses new ones.
func WatchFailover(ctx context.Context, database Database, logger *slog.Logger) error {
	config, err := ParseConfig(database, "failover watch")
	if err != nil {
		return err
	}
	hosts := SplitByHost(config)
	if len(hosts) == 1 {
		<-ctx.Done()
		return nil
	}
	var mutex sync.Mutex
	runs := make([]serverRun, len(hosts))
	var pollers sync.WaitGroup
	for index, host := range hosts {
		host.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
			return checkIdentity(ctx, connection, database.ExpectedIdentity)
		}
		pollers.Go(func() {
			pollHost(ctx, host, func(current serverRun) {
				mutex.Lock()
				defer mutex.Unlock()
				runs[index] = current
				for _, other := range runs {
					isOlder := other.systemIdentifier == current.systemIdentifier && 0 < other.timeline &&
						other.timeline < current.timeline
					// Two names can resolve to one server, whose earlier run is then still listed.
					if isOlder && other.address != current.address {
						primaryHistory.recordPrimary(current.address)
						if deposedServers.deposeServer(other) {
							logger.Warn("leaving a server whose standby has been promoted",
								"address", other.address, "new_address", current.address, "timeline", current.timeline)
						}
					}
				}
			})
		})
	}
	pollers.Wait()
	return nil
}

// pollHost passes each answer of host to report. Other connections report the errors of an unreachable server.
func pollHost(ctx context.Context, host *pgx.ConnConfig, report func(serverRun)) {
	var connection *pgx.Conn
	disconnect := func() {
		if connection != nil {
			Close(connection)
			connection = nil
		}
	}
	defer disconnect()
	readRun := func() (run serverRun, err error) {
		ctx, cancel := context.WithTimeout(ctx, max(host.ConnectTimeout, connectTimeout))
		defer cancel()
		if connection == nil {
			if connection, err = pgx.ConnectConfig(ctx, host); err != nil {
				return run, err
			}
		}
		run.address = connection.PgConn().Conn().RemoteAddr().String()
		err = connection.QueryRow(ctx, "SELECT "+startTimeSQL+", system_identifier, CASE WHEN pg_is_in_recovery() "+
			"THEN 0 ELSE "+TimelineSQL+" END FROM pg_control_system()",
		).Scan(&run.startTime, &run.systemIdentifier, &run.timeline)
		return run, err
	}
	for ticks := time.Tick(failoverPollInterval); ; {
		if run, err := readRun(); err == nil {
			report(run)
		} else {
			disconnect()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
