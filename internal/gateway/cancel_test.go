package gateway_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// repeatWindow is the documented age of a statement up to which the gateway repeats a cancel request.
const repeatWindow = 500 * time.Millisecond

func TestCancelRequestReachesOnlyItsOwnSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	running, queued, idle := f.connectClient(), f.connectClient(), f.connectClient()
	runningResult := startSQL(running, "SELECT pg_sleep(60)")
	f.waitForWaitEvent("PgSleep")
	queuedResult := startSQL(queued, "SELECT 1")
	f.waitForQueueLength(1)

	require.NoError(t, idle.PgConn().CancelRequest(t.Context()))
	require.NoError(t, queued.PgConn().CancelRequest(t.Context()))
	requireSQLState(t, pgerrcode.QueryCanceled, <-queuedResult)
	f.waitForWaitEvent("PgSleep")
	require.NoError(t, running.PgConn().CancelRequest(t.Context()))
	requireSQLState(t, pgerrcode.QueryCanceled, <-runningResult)
	for _, client := range []*pgx.Conn{running, queued, idle} {
		executeSQL(t, client, "SELECT 1")
	}
}

func TestCancelRequestReachesStatementThatTheBackendHasNotRead(t *testing.T) {
	const sleepSQL = "SELECT pg_sleep(60)"
	for name, sendStatement := range map[string]func(*pgconn.Pipeline){
		"unnamed": func(pipeline *pgconn.Pipeline) { pipeline.SendQueryParams(sleepSQL, nil, nil, nil, nil) },
		// The gateway sends Bind only after the server has described the statement again.
		"prepared": func(pipeline *pgconn.Pipeline) { pipeline.SendQueryPrepared("sleep", nil, nil, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, withPoolSize(1))
			for isWithinWindow := false; !isWithinWindow; {
				client := f.connectClient()
				_, err := client.Prepare(t.Context(), "sleep", sleepSQL)
				require.NoError(t, err)
				executeSQL(t, f.connectClient(), "DEALLOCATE ALL")
				processID := queryValue[int](t, client, "SELECT pg_backend_pid()")
				require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
				startTime := time.Now()
				pipeline := client.PgConn().StartPipeline(t.Context())
				sendStatement(pipeline)
				err = errors.Join(pipeline.Sync(), client.PgConn().CancelRequest(t.Context()))
				isWithinWindow = time.Since(startTime) < repeatWindow
				require.NoError(t, errors.Join(err, syscall.Kill(processID, syscall.SIGCONT)))
				if !isWithinWindow {
					// The machine stalled, so this attempt proves nothing.
					require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
					require.Error(t, pipeline.Close())
					f.waitForNoServerConnections()
					continue
				}
				requireSQLState(t, pgerrcode.QueryCanceled, pipeline.Close())
				executeSQL(t, client, "SELECT pg_sleep(0.5)")
			}
		})
	}
}

func TestCancelRequestReachesStatementThatWaitsForTheReadOfItsSettings(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, blocker := f.connectClient(), pgtest.Connect(t, f.getCopyDSN(sourceSite))
	executeSQL(t, blocker, "BEGIN; LOCK pg_settings")
	executeSQL(t, client, "SET work_mem = '5MB'")
	result := client.PgConn().Exec(t.Context(), "SELECT pg_sleep(60)")
	f.waitForWaitEvent("relation")
	cancelResult := startCancel(client)
	executeSQL(t, blocker, "COMMIT")
	require.NoError(t, <-cancelResult)
	requireSQLState(t, pgerrcode.QueryCanceled, result.Close())
	require.Equal(t, "5MB", getSetting(t, client, "work_mem"))
}

// cancelInterceptor is a listener that diverts each connection with a cancel request to requests.
// Closing that connection has the effect of a backend that discards the signal.
type cancelInterceptor struct {
	net.Listener
	requests chan net.Conn
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (i cancelInterceptor) Accept() (net.Conn, error) {
	const cancelRequestCode = 80877102
	for {
		connection, err := i.Listener.Accept()
		if err != nil {
			return nil, err
		}
		reader := bufio.NewReader(connection)
		if header, err := reader.Peek(8); err != nil || binary.BigEndian.Uint32(header[4:]) != cancelRequestCode {
			return bufferedConn{connection, reader}, nil
		}
		i.requests <- connection
	}
}

// interceptedFixture is a fixture whose server receives no cancel request of the gateway.
type interceptedFixture struct {
	*fixture
	requests <-chan net.Conn
}

func startInterceptedFixture(t *testing.T) interceptedFixture {
	t.Parallel()
	server := pgtest.Start(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", hosttest.ReserveAddress(t))
	require.NoError(t, err)
	requests, link := make(chan net.Conn, 64), faultproxy.NewLink()
	proxy := faultproxy.Proxy{
		TargetAddress: server.Address(), SelectLinks: func(net.Addr) (_, _ *faultproxy.Link) { return link, link },
	}
	go proxy.Serve(t.Context(), cancelInterceptor{listener, requests})
	f := newFixture(t, server, server.DSN(), server.CreateDatabase(t))
	f.Config.Gateway.MaxStaleness = time.Hour
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == server.Address() {
			address = listener.Addr().String()
		}
		return dial(ctx, network, address)
	}
	f.startService()
	return interceptedFixture{f, requests}
}

func startCancel(client *pgx.Conn) <-chan error {
	result := make(chan error, 1)
	go func() { result <- client.PgConn().CancelRequest(context.Background()) }()
	return result
}

func (f interceptedFixture) receiveRequest() net.Conn {
	f.t.Helper()
	waitUntil(f.t, func() bool { return len(f.requests) > 0 })
	return <-f.requests
}

// requireNoRequest waits for several times the delay of the first repetition.
func (f interceptedFixture) requireNoRequest() {
	f.t.Helper()
	time.Sleep(repeatWindow)
	require.Empty(f.t, f.requests)
}

func (f interceptedFixture) sendDiscardedCancel(client *pgx.Conn) {
	f.t.Helper()
	result := startCancel(client)
	require.NoError(f.t, f.receiveRequest().Close())
	require.NoError(f.t, <-result)
}

func sendBatches(t *testing.T, pipeline *pgconn.Pipeline, statements ...string) {
	for _, sql := range statements {
		pipeline.SendQueryParams(sql, nil, nil, nil, nil)
		pipeline.SendPipelineSync()
	}
	require.NoError(t, pipeline.Flush())
}

func TestCancelRequestIsNotRepeatedForLongRunningStatement(t *testing.T) {
	f := startInterceptedFixture(t)
	client := f.connectClient()
	sendBatches(t, client.PgConn().StartPipeline(t.Context()), "SELECT pg_sleep(600)")
	f.waitForWaitEvent("PgSleep")
	time.Sleep(repeatWindow)
	f.sendDiscardedCancel(client)
	f.requireNoRequest()
}

func TestCancelRequestIsNotRepeatedForStatementThatTheBackendIsExecuting(t *testing.T) {
	f := startInterceptedFixture(t)
	client := f.connectClient()
	sendBatches(t, client.PgConn().StartPipeline(t.Context()), "SELECT pg_sleep(600)")
	f.waitForWaitEvent("PgSleep")
	time.Sleep(repeatWindow / 10)
	f.sendDiscardedCancel(client)
	f.requireNoRequest()
}

// The error of the first batch may be in transit, and a repetition would then fail the second as well.
func TestCancelRequestIsNotRepeatedWhileTheServerHasALaterBatch(t *testing.T) {
	f := startInterceptedFixture(t)
	client := f.connectClient()
	sendBatches(t, client.PgConn().StartPipeline(t.Context()), "SELECT pg_sleep(600)", "SELECT 1")
	f.waitForWaitEvent("PgSleep")
	f.sendDiscardedCancel(client)
	f.requireNoRequest()
}

// A read endpoint forwards the next batch although a cancelled one is unanswered.
func TestCancelRequestIsNotRepeatedForBatchThatWasSentAfterIt(t *testing.T) {
	f := startInterceptedFixture(t)
	blocker := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, blocker, advanceSQL, 1, "0s")
	executeSQL(t, blocker, "BEGIN; LOCK pg_cursors")
	client := pgtest.Connect(t, f.getReadDSN(""))
	pipeline := client.PgConn().StartPipeline(t.Context())
	sendBatches(t, pipeline, "TABLE pg_cursors")
	f.waitForWaitEvent("relation")
	result := startCancel(client)
	request := f.receiveRequest()
	sendBatches(t, pipeline, "SELECT pg_sleep(600)")
	require.NoError(t, errors.Join(request.Close(), <-result))
	executeSQL(t, blocker, "COMMIT")
	waitUntil(t, func() bool {
		// A repetition before the gateway has forwarded the second batch is valid, and delays that batch.
		for len(f.requests) > 0 {
			_ = (<-f.requests).Close()
		}
		return queryValue[bool](t, blocker, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	})
	f.requireNoRequest()
}

func TestStatementWaitsForCancelRequestInFlightAndItsOwnRequestFollowsIt(t *testing.T) {
	for name, endBatch := range map[string]func(*pgconn.Pipeline){
		"next batch": (*pgconn.Pipeline).SendPipelineSync,
		"open batch": (*pgconn.Pipeline).SendFlushRequest,
	} {
		t.Run(name, func(t *testing.T) {
			f := startInterceptedFixture(t)
			client := f.connectClient()
			pipeline := client.PgConn().StartPipeline(t.Context())
			pipeline.SendQueryParams("BEGIN", nil, nil, nil, nil)
			endBatch(pipeline)
			require.NoError(t, pipeline.Flush())
			_, err := pipeline.GetResults()
			require.NoError(t, err)
			firstResult := startCancel(client)
			firstRequest := f.receiveRequest()

			sendBatches(t, pipeline, "SELECT pg_sleep(600)")
			secondResult := startCancel(client)
			f.requireNoRequest()
			require.NoError(t, firstRequest.Close())
			secondRequest := f.receiveRequest()
			f.waitForWaitEvent("PgSleep")
			require.NoError(t, errors.Join(secondRequest.Close(), <-firstResult, <-secondResult))
		})
	}
}
