package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
)

func TestRepeatedSimpleWriteCommitsOnce(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, option func(*config.Gateway)) {
		f, agent := startMigrationWithStandby(t, option)
		executeSQL(t, agent, "CREATE TABLE audit (query text DEFAULT current_query(), xid xid8 DEFAULT pg_current_xact_id())")
		client := f.connectClient()
		const insertSQL = "INSERT INTO audit DEFAULT VALUES; "
		// A lease can lapse, and another session can take a transaction ID in between.
		waitUntil(t, func() bool {
			count := f.countConfirmations()
			executeSQL(t, client, insertSQL)
			executeSQL(t, client, insertSQL)
			return f.countConfirmations() == count && queryValue[bool](t, agent,
				"SELECT max(xid::text::bigint) - min(xid::text::bigint) = 1 FROM (SELECT xid FROM audit ORDER BY xid DESC LIMIT 2) AS latest")
		})
		require.Equal(t, []string{insertSQL}, queryValue[[]string](t, agent, "SELECT array_agg(DISTINCT query) FROM audit"))
	})
}

func TestRandomSimpleWritesGetTheSameResponsesAsFromPostgreSQL(t *testing.T) {
	statements := []string{
		"INSERT INTO %s VALUES ($id)", "insert into %s VALUES ($id) ON CONFLICT DO NOTHING RETURNING id, 'a';\n", "DELETE FROM %s WHERE id = $id",
		"/* job */ UPDATE %s SET id = id + 10 WHERE id = $id", "DELETE FROM %s RETURNING id", "INSERT INTO %s VALUES (1 / 0)", "DELETE %s",
		"DELETE FROM %s WHERE id = $1", "DELETE FROM %s WHERE id = length(';')", "DELETE FROM %s WHERE id = $id; SELECT 1",
		"INSERT INTO %s VALUES (notice($id))", "BEGIN -- %s", "COMMIT -- %s", "ROLLBACK -- %s", "SELECT count(*) FROM %s",
	}
	forEachMode(t, 1, func(t *testing.T, option func(*config.Gateway)) {
		f, agent := startMigrationWithStandby(t, option)
		executeSQL(t, agent, `CREATE TABLE direct (id int PRIMARY KEY); CREATE TABLE proxied (id int PRIMARY KEY);
			CREATE FUNCTION notice(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''row''; RETURN id; END'`)
		direct, proxied := connectRawClient(t, f.server.DSN()), connectRawClient(t, f.getDSN(""))
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 300 {
			var formats []string
			for range 1 + random.IntN(3) {
				formats = append(formats, strings.ReplaceAll(statements[random.IntN(len(statements))], "$id", fmt.Sprint(random.IntN(4))))
			}
			usesUnnamed := random.IntN(5) == 0
			exchange := func(client rawClient, table string) []string {
				var messages []pgproto3.FrontendMessage
				for _, format := range formats {
					messages = append(messages, &pgproto3.Query{String: fmt.Sprintf(format, table)})
				}
				batchCount := len(messages)
				if usesUnnamed {
					// A Query destroys the unnamed statement.
					messages = append([]pgproto3.FrontendMessage{&pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Sync{}}, messages...)
					messages, batchCount = append(messages, &pgproto3.Bind{}, &pgproto3.Sync{}), batchCount+2
				}
				return client.exchangeMessages(matchOccurrence("ReadyForQuery", batchCount), messages...)
			}
			require.Equal(t, exchange(direct, "direct"), exchange(proxied, "proxied"), "step %d: %q", step, formats)
		}
	})
}
