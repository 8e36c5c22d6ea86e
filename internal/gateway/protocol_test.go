package gateway_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
)

// rawClient sends arbitrary protocol messages.
type rawClient struct {
	*pgproto3.Frontend
	t          testing.TB
	connection net.Conn
}

func connectRawClient(t testing.TB, dsn string) rawClient {
	connection := pgtest.Connect(t, dsn).PgConn()
	// After a slow write, pgconn reads in the background and would take the first response.
	require.NoError(t, connection.SyncConn(t.Context()))
	hijacked, err := connection.Hijack()
	require.NoError(t, err)
	t.Cleanup(func() { _ = hijacked.Conn.Close() })
	return rawClient{pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn), t, hijacked.Conn}
}

// exchangeMessages sends messages and describes the responses up to the first for which isLast holds.
func (c rawClient) exchangeMessages(
	isLast func(response string) bool, messages ...pgproto3.FrontendMessage,
) (responses []string) {
	for _, message := range messages {
		c.Send(message)
	}
	require.NoError(c.t, c.connection.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(c.t, c.Flush())
	for {
		message, err := c.Receive()
		require.NoError(c.t, err, "responses so far: %v", responses)
		description := strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			description += " " + message.Code
		case *pgproto3.DataRow:
			description += fmt.Sprintf(" %s", message.Values)
		case *pgproto3.ReadyForQuery:
			description += " " + string(message.TxStatus)
		}
		responses = append(responses, description)
		if isLast(description) {
			return responses
		}
	}
}

func matchOccurrence(prefix string, count int) func(string) bool {
	return func(response string) bool {
		if strings.HasPrefix(response, prefix) {
			count--
		}
		return count == 0
	}
}

// generateBatch returns messages that produce one ReadyForQuery. Names are never reused within a session.
func generateBatch(random *rand.Rand, names *[]string) []pgproto3.FrontendMessage {
	statements := []string{
		"SELECT 1", "SELECT 2", "SELECT 3", "SELECT generate_series(1, 3)", "SELECT 1/(random()*0)::int",
		"SELECT missing", "",
		"SELECT get_one()", "SELECT missing()",
		"BEGIN", "COMMIT", "ROLLBACK", "SET work_mem = '5MB'", "RESET work_mem", "SHOW work_mem",
	}
	chooseSQL := func() string { return statements[random.IntN(len(statements))] }
	chooseName := func() string {
		if len(*names) == 0 || random.IntN(4) == 0 {
			return ""
		}
		return (*names)[len(*names)-1-random.IntN(min(len(*names), 6))]
	}
	if random.IntN(4) == 0 {
		return []pgproto3.FrontendMessage{&pgproto3.Query{String: chooseSQL()}}
	}
	var batch []pgproto3.FrontendMessage
	for range random.IntN(4) {
		switch random.IntN(9) {
		case 0, 1:
			*names = append(*names, fmt.Sprint("s", len(*names)))
			batch = append(batch, &pgproto3.Parse{Name: (*names)[len(*names)-1], Query: chooseSQL()})
		case 2:
			batch = append(batch, &pgproto3.Parse{Query: chooseSQL()})
		case 3:
			batch = append(batch, &pgproto3.Close{ObjectType: 'S', Name: chooseName()})
		default:
			batch = append(batch, &pgproto3.Bind{PreparedStatement: chooseName()}, &pgproto3.Describe{ObjectType: 'P'},
				&pgproto3.Execute{MaxRows: 2})
		}
	}
	return append(batch, &pgproto3.Sync{})
}

// generateReusingBatch is generateBatch with few names, which it prepares again, closes and deallocates.
func generateReusingBatch(random *rand.Rand, names *[]string) []pgproto3.FrontendMessage {
	chooseName := func() string { return fmt.Sprint("s", random.IntN(3)) }
	*names = []string{"s0", "s1", "s2"}
	if random.IntN(8) == 0 {
		return []pgproto3.FrontendMessage{&pgproto3.Query{String: "DEALLOCATE " + append(*names, "ALL")[random.IntN(4)]}}
	}
	batch := generateBatch(random, names)
	for _, message := range batch {
		switch message := message.(type) {
		case *pgproto3.Parse:
			if message.Name != "" {
				message.Name = chooseName()
			}
		case *pgproto3.Bind:
			if message.PreparedStatement != "" {
				message.PreparedStatement = chooseName()
			}
		}
	}
	return batch
}

func TestRandomPipelinesGetTheSameResponsesAsFromPostgreSQL(t *testing.T) {
	checkRandomPipelines(t, generateBatch)
}

func TestRandomPipelinesThatReuseNamesGetTheSameResponsesAsFromPostgreSQL(t *testing.T) {
	checkRandomPipelines(t, generateReusingBatch)
}

func checkRandomPipelines(t *testing.T, generateBatch func(*rand.Rand, *[]string) []pgproto3.FrontendMessage) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites("CREATE FUNCTION get_one() RETURNS int RETURN 1")
		type clientPair struct {
			direct, pooled rawClient
			names          []string
		}
		var pairs []*clientPair
		for range 3 {
			pairs = append(pairs, &clientPair{
				direct: connectRawClient(t, f.server.DSN()), pooled: connectRawClient(t, f.getDSN("")),
			})
		}
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 1000 {
			pair := pairs[random.IntN(len(pairs))]
			var messages []pgproto3.FrontendMessage
			batchCount := 1 + random.IntN(3)
			for range batchCount {
				messages = append(messages, generateBatch(random, &pair.names)...)
			}
			for {
				expected := pair.direct.exchangeMessages(matchOccurrence("ReadyForQuery", batchCount), messages...)
				actual := pair.pooled.exchangeMessages(matchOccurrence("ReadyForQuery", batchCount), messages...)
				require.Equal(t, expected, actual, "step %d: %s", step, describeMessages(messages))
				if expected[len(expected)-1] == "ReadyForQuery I" {
					break
				}
				batchCount, messages = 1, []pgproto3.FrontendMessage{&pgproto3.Query{String: "COMMIT"}}
			}
		}
	})
}

func describeMessages(messages []pgproto3.FrontendMessage) (description string) {
	for _, message := range messages {
		description += fmt.Sprintf("\n%T%v", message, message)
	}
	return description
}

func TestEveryPgxExecutionModeUnderContention(t *testing.T) {
	runInBothModes(t, 2, func(t *testing.T, f *fixture) {
		var clients errgroup.Group
		for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
			for offset := range 3 {
				client := pgtest.Connect(t, f.getDSN("default_query_exec_mode="+mode))
				clients.Go(func() error {
					for value := range 200 {
						var sum int
						err := client.QueryRow(t.Context(), fmt.Sprint("SELECT $1::int + ", offset), value).Scan(&sum)
						if err != nil || sum != value+offset {
							return fmt.Errorf("%s: %d + %d = %d: %w", mode, value, offset, sum, err)
						}
					}
					return nil
				})
			}
		}
		f.cutOver(targetSite)
		require.NoError(t, clients.Wait())
	})
}

func TestPreparedStatementNamesBehaveAsOnPostgreSQL(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	client, other := f.connectClient(), f.connectClient()
	prepareStatement := func() error {
		_, err := client.PgConn().Prepare(t.Context(), "named", "SELECT 1", nil)
		return err
	}
	for _, sql := range []string{"DEALLOCATE named", `DEALLOCATE PREPARE "named"`, "DEALLOCATE ALL", "DISCARD ALL"} {
		require.NoError(t, prepareStatement())
		executeSQL(t, other, "SELECT 1")
		requireSQLState(t, pgerrcode.DuplicatePreparedStatement, prepareStatement())
		require.NoError(t, client.PgConn().ExecPrepared(t.Context(), "named", nil, nil, nil).Read().Err)
		executeSQL(t, other, "SELECT 1")
		executeSQL(t, client, sql)
		requireSQLState(t, pgerrcode.InvalidSQLStatementName,
			client.PgConn().ExecPrepared(t.Context(), "named", nil, nil, nil).Read().Err)
	}
}

func TestStatementPreparedAfterDDLHasTheNewResultTypeOnEveryConnection(t *testing.T) {
	f := startFixture(t, withPoolSize(2))
	blocker, before, after := f.connectClient(), f.connectClient(), f.connectClient()
	executeSQL(t, before, "CREATE TABLE item AS SELECT 1 AS id")
	require.Equal(t, 1, queryValue[int](t, before, "TABLE item"))
	executeSQL(t, blocker, "BEGIN")
	executeSQL(t, after, "ALTER TABLE item ALTER id TYPE text")
	require.Equal(t, "1", queryValue[string](t, after, "TABLE item"))
	executeSQL(t, before, "BEGIN")
	executeSQL(t, blocker, "COMMIT")
	require.Equal(t, "1", queryValue[string](t, after, "TABLE item"))
}

func TestLargeMessagesAndCopy(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client := f.connectClient()
		value := strings.Repeat("0123456789", 300_000)
		require.True(t, value == queryValue[string](t, client, "SELECT $1::text", value))
		require.True(
			t, value == queryValue[string](t, client, "SELECT $1::text", pgx.QueryExecModeSimpleProtocol, value),
		)

		executeSQL(t, client, "CREATE TABLE item (id int, body text)")
		rows := strings.Repeat("1\t"+value[:50_000]+"\n", 100)
		_, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader("x\ty\n"+rows), "COPY item FROM STDIN")
		requireSQLState(t, pgerrcode.InvalidTextRepresentation, err)
		_, err = f.connectClient().PgConn().CopyFrom(t.Context(), strings.NewReader(rows), "COPY item FROM STDIN")
		require.NoError(t, err)
		var output bytes.Buffer
		_, err = client.PgConn().CopyTo(t.Context(), &output, "COPY item TO STDOUT")
		require.NoError(t, err)
		require.True(t, rows == output.String())
	})
}

func TestExtendedProtocolCopyReleasesItsConnection(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		other := f.connectClient()
		executeSQL(t, other, "CREATE TABLE item (id int)")
		client := connectRawClient(t, f.getDSN(""))
		for row, expected := range map[string]string{"1\n": "CommandComplete", "x\n": "ErrorResponse 22P02"} {
			client.exchangeMessages(matchOccurrence("CopyInResponse", 1),
				&pgproto3.Parse{Query: "COPY item FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
			responses := client.exchangeMessages(matchOccurrence("ReadyForQuery", 1),
				&pgproto3.CopyData{Data: []byte(row)}, &pgproto3.CopyDone{}, &pgproto3.Sync{})
			require.Equal(t, []string{expected, "ReadyForQuery I"}, responses)
			executeSQL(t, other, "SELECT 1")
		}
	})
}

func TestSyncAheadOfCopyDataDoesNotBlockTheCopy(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites("CREATE TABLE item (id int)")
	client := connectRawClient(t, f.getDSN(""))
	client.exchangeMessages(matchOccurrence("ReadyForQuery", 1), &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Sync{})
	responses := client.exchangeMessages(matchOccurrence("ReadyForQuery", 1), &pgproto3.Query{String: "COPY item FROM STDIN"},
		&pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("1\n")}, &pgproto3.CopyDone{})
	require.Equal(t, []string{"CopyInResponse", "CommandComplete", "ReadyForQuery I"}, responses)
	executeSQL(t, f.connectClient(), "SELECT 1")
}

func TestClientThatLeavesWhileItsRequestIsHeldReleasesItsTransaction(t *testing.T) {
	f := startFixture(t)
	client := connectRawClient(t, f.getDSN(""))
	client.Send(&pgproto3.Query{String: "SELECT pg_sleep(3600)"})
	client.Send(&pgproto3.Query{String: showPositionSQL})
	require.NoError(t, client.Flush())
	f.waitForWaitEvent("PgSleep")
	require.NoError(t, client.connection.Close())
	f.waitForActiveCount(0)
}

func TestStatementPreparedBeforeDDLNeverReturnsRowsOfAnotherType(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	before, after := f.connectClient(), f.connectClient()
	executeSQL(t, before, "CREATE TABLE item AS SELECT 1 AS amount")
	require.Equal(t, 1.0, queryValue[float64](t, before, "TABLE item"))
	executeSQL(t, after, "ALTER TABLE item ALTER amount TYPE real")
	require.Equal(t, 1.0, queryValue[float64](t, after, "TABLE item"))
	requireSQLState(t, pgerrcode.FeatureNotSupported, before.QueryRow(t.Context(), "TABLE item").Scan(new(float64)))
	require.Equal(t, 1.0, queryValue[float64](t, before, "TABLE item"))
}

// PostgreSQL converts a literal when it parses the statement, under the settings of that time.
func TestStatementParsedUnderOtherSettingsServesNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	const sql = "SELECT extract(epoch FROM timestamptz '1970-01-01')::int"
	dsn := f.getDSN("timezone=UTC")
	inUTC, local, changed := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	require.Zero(t, queryValue[int](t, changed, sql))
	require.Zero(t, queryValue[int](t, inUTC, sql))

	executeSQL(t, local, "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'")
	require.Equal(t, -9*3600, queryValue[int](t, local, sql))
	executeSQL(t, local, "COMMIT")
	require.Zero(t, queryValue[int](t, inUTC, sql))

	executeSQL(t, local, "BEGIN")
	executeSQL(t, local, "SELECT set_config($1, $2, true)", "TimeZone", "Asia/Tokyo")
	_, err := local.Prepare(t.Context(), "again", sql)
	require.NoError(t, err)
	executeSQL(t, local, "COMMIT")
	require.Zero(t, queryValue[int](t, inUTC, sql))

	executeSQL(t, changed, "SET timezone = 'Asia/Tokyo'")
	// This removes the statement from the only server connection.
	executeSQL(t, local, "DEALLOCATE ALL")
	queryValue[int](t, changed, sql)
	require.Zero(t, queryValue[int](t, inUTC, sql))
}

func TestPipelineOfShortTransactionsIsNotTakenForALongOne(t *testing.T) {
	const maxPause = 5 * time.Second
	f := startFixture(t)
	blocker, pipeline := pgtest.Connect(t, f.server.DSN()), f.connectClient().PgConn().StartPipeline(t.Context())
	executeSQL(t, blocker, "SELECT pg_advisory_lock(1)")
	sendBatches(t, pipeline, fmt.Sprintf("SELECT pg_sleep(%v)", maxPause.Seconds()), "SELECT pg_advisory_xact_lock(1)")
	results, err := pipeline.GetResults()
	require.NoError(t, err)
	require.NoError(t, results.(*pgconn.ResultReader).Read().Err)
	_, err = pipeline.GetResults()
	require.NoError(t, err)
	_, err = gateway.PrepareEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.PrepareRequest{
		Attempt: 1, TargetSite: targetSite, MaxPause: maxPause,
	})
	require.NoError(t, err)
}
