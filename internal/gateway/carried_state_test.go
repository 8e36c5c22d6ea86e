package gateway_test

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/topology"
)

func TestStatementThatTheTargetPreparedBeforeItsDDLIsPreparedAgain(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE DOMAIN cents AS int; CREATE DOMAIN grams AS int;
		CREATE TABLE added (a int); CREATE TABLE widened (a varchar(5)); CREATE TABLE retyped (a cents)`)
	const ddlSQL = "ALTER TABLE added ADD b int; ALTER TABLE widened ALTER a TYPE varchar(9); ALTER TABLE retyped ALTER a TYPE grams[] USING NULL"
	f.executeAtBothSites("ALTER TABLE retyped ALTER a TYPE cents[] USING NULL")
	client, tables := f.connectClient(), []string{"added", "widened", "retyped"}
	executeSQL(t, client, ddlSQL)
	for _, table := range tables {
		_, err := client.Prepare(t.Context(), table, "TABLE "+table)
		require.NoError(t, err)
		executeSQL(t, client, "PREPARE read_"+table+" AS TABLE "+table)
	}
	executeSQL(t, client, "PREPARE dropped AS TABLE added")
	require.NoError(t, f.prepareAttempt(targetSite))
	executeSQL(t, client, "DEALLOCATE dropped")
	require.NoError(t, f.holdAttempt(testTimeout))
	pgtest.Exec(t, f.getCopyDSN(targetSite), ddlSQL)
	f.decideAttempt(topology.CutoverCommitted)
	for _, table := range tables {
		executeSQL(t, client, table)
		executeSQL(t, client, "EXECUTE read_"+table)
	}
	executeSQL(t, client, "PREPARE dropped AS SELECT 1")
}

// This shows the fault of statement_prepared_before_target_collation_fails in test/knownbugs, whose script depends on a race.
func TestKnownBugStatementThatTheTargetPreparedBeforeANewCollationFails(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites("CREATE TABLE shipment (note text)")
	const ddlSQL = `ALTER TABLE shipment ALTER note TYPE text COLLATE "C"`
	client := f.connectClient()
	executeSQL(t, client, ddlSQL)
	executeSQL(t, client, "PREPARE list AS TABLE shipment")
	require.NoError(t, f.prepareAttempt(targetSite))
	require.NoError(t, f.holdAttempt(testTimeout))
	pgtest.Exec(t, f.getCopyDSN(targetSite), ddlSQL)
	f.decideAttempt(topology.CutoverCommitted)
	requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, "EXECUTE list"))
}

func TestSettingNamesInParametersAndShiftJISMove(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const assignSQL = "SELECT length(E'\x95\\'); SET app.tenant = 7"
		local, atLogin, later := f.connectClient(), pgtest.Connect(t, f.getDSN("client_encoding=SJIS")), f.connectClient()
		executeSQL(t, local, "SELECT set_config($1, $2, true)", "app.user_id", "7")
		executeSQL(t, atLogin, assignSQL)
		executeSQL(t, later, "SET client_encoding = SJIS")
		executeSQL(t, later, assignSQL)
		f.cutOver(targetSite)
		require.Equal(t, "7", getSetting(t, atLogin, "app.tenant"))
		require.Equal(t, "7", getSetting(t, later, "app.tenant"))
		require.Empty(t, queryValue[string](t, local, "SELECT current_setting($1)", "app.user_id"))
	})
}

func TestInvalidOrManyLocalSettingNamesLeaveTheSessionUsable(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const assignSQL = "SELECT set_config($1, 'x', true)"
		client := f.connectClient()
		for _, name := range []string{"app.caf\xe9", "app.a\x00"} {
			result := client.PgConn().ExecParams(t.Context(), assignSQL, [][]byte{[]byte(name)}, nil, nil, nil).Read()
			requireSQLState(t, pgerrcode.CharacterNotInRepertoire, result.Err)
		}
		executeSQL(t, client, assignSQL, "app.café")
		executeSQL(t, client, "BEGIN")
		for index := range 1100 {
			executeSQL(t, client, assignSQL, "request.cookie"+strconv.Itoa(index))
		}
		executeSQL(t, client, "COMMIT")
		executeSQL(t, client, "SET app.tenant = 7")
		f.cutOver(targetSite)
		require.Equal(t, "7", getSetting(t, client, "app.tenant"))
		require.Empty(t, queryValue[string](t, client, "SELECT current_setting($1)", "app.café"))
	})
}

func TestBinaryCopyNeverSendsTheTargetsTypeIDs(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, mode func(*config.Gateway)) {
		f := startFixtureWithTypes(t, mode)
		const plainSQL = `COPY (SELECT n, n::int8, n::numeric, ARRAY[n, n], make_interval(days => n), 'sad'::mood, ROW(n, 'a'), NULL, repeat('a', n / 17000 * 500000)
			FROM generate_series(16384, 17000) AS n) TO STDOUT (FORMAT binary)`
		f.executeAtBothSites("CREATE TYPE stage AS (mood mood); CREATE TYPE stage_range AS RANGE (subtype = stage)")
		var copies []func()
		for _, value := range []string{
			"ARRAY['sad'::mood]", "'{}'::mood[]", "'{{NULL},{sad}}'::mood[]", "ROW(NULL::mood, 1)", "ARRAY[ROW(repeat('a', 500000), ROW('sad'::mood))]",
			"stage_range(ROW('sad'), ROW('happy'), '()')", "stage_multirange(stage_range(NULL, ROW('sad')))",
		} {
			client := f.connectClient()
			executeSQL(t, client, "SELECT 'mood'::regtype")
			var before, after bytes.Buffer
			_, err := client.PgConn().CopyTo(t.Context(), &before, plainSQL)
			require.NoError(t, err)
			copies = append(copies, func() {
				_, err := client.PgConn().CopyTo(t.Context(), &after, plainSQL)
				require.NoError(t, err)
				require.True(t, bytes.Equal(before.Bytes(), after.Bytes()))
				executeSQL(t, client, "COPY (SELECT "+value+") TO STDOUT")
				requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(client, "COPY (SELECT "+value+") TO STDOUT (FORMAT binary)"))
			})
		}
		f.cutOver(targetSite)
		for _, checkCopy := range copies {
			checkCopy()
		}
	})
}

func TestTypeIDIsTranslatedAfterItsSchemaWasRenamed(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites("CREATE SCHEMA draft; CREATE TYPE draft.mood AS ENUM ('sad')")
	client := f.connectClient()
	id := queryValue[uint32](t, client, "SELECT 'draft.mood'::regtype::oid")
	f.cutOver(targetSite)
	executeSQL(t, client, "SELECT 1")
	f.cutOver(sourceSite)
	executeSQL(t, client, "SELECT 1")
	f.executeAtBothSites("ALTER SCHEMA draft RENAME TO final")
	pgtest.Exec(t, f.getCopyDSN(sourceSite), "GRANT USAGE ON TYPE final.mood TO postgres")
	fresh := f.connectClient()
	executeSQL(t, fresh, "SELECT 'final.mood'::regtype")
	f.cutOver(targetSite)
	described, err := fresh.Prepare(t.Context(), "", "SELECT 'sad'::final.mood")
	require.NoError(t, err)
	require.Equal(t, id, described.Fields[0].DataTypeOID)
}

func TestDeallocateAllAffectsTheRestOfItsBatch(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	var responses [2][]string
	other := f.connectClient()
	for index, dsn := range []string{f.getCopyDSN(sourceSite), f.getDSN("")} {
		client := connectRawClient(t, dsn)
		for _, batch := range [][]pgproto3.FrontendMessage{
			{&pgproto3.Parse{Name: "a", Query: "SELECT 1"}, &pgproto3.Parse{Name: "b", Query: "SELECT 2"}, &pgproto3.Parse{Name: "c", Query: "DEALLOCATE ALL"}},
			{&pgproto3.Bind{PreparedStatement: "c"}, &pgproto3.Execute{}, &pgproto3.Parse{Name: "a", Query: "SELECT 3"}, &pgproto3.Bind{PreparedStatement: "b"}},
		} {
			responses[index] = append(responses[index], client.exchangeMessages(matchOccurrence("ReadyForQuery", 1), append(batch, &pgproto3.Sync{})...)...)
			executeSQL(t, other, "SELECT 1")
		}
	}
	require.Equal(t, responses[0], responses[1])
}
