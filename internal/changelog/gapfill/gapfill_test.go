package gapfill_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/gapfill"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/test/oracle"
)

const schemaSQL = `
	CREATE SCHEMA lagproof;
	CREATE TABLE lagproof.marker (token text PRIMARY KEY, kind text NOT NULL, payload text NOT NULL);
	CREATE TABLE item (dropped int, id int PRIMARY KEY, code int UNIQUE, note text, content text, total int GENERATED ALWAYS AS (id + 1) STORED);
	ALTER TABLE item DROP dropped, ALTER content SET STORAGE EXTERNAL;
	INSERT INTO item SELECT n, n, 'initial', CASE WHEN n % 10 = 0 THEN repeat('x', 9000) END FROM generate_series(1, 300) AS n;
	CREATE TABLE event (id int, note text);
	ALTER TABLE event REPLICA IDENTITY FULL;
	INSERT INTO event SELECT n, 'initial' FROM generate_series(1, 100) AS n;
	CREATE TYPE color AS ENUM ('red', '');
	CREATE DOMAIN paint AS color;
	ALTER TABLE event ADD flag bool DEFAULT true, ADD dropped point, ADD amount numeric, ADD paint paint, ADD day date, ADD start time,
		ADD content bytea, ADD token uuid, ADD created timestamptz, ADD count int2;
	INSERT INTO event SELECT n, repeat('é', n - 101), n % 2 = 0, '(1,1)',
		(ARRAY['NaN', '-Infinity', 0, -n / 7.0, n * 1e300, 1e-80 * n, n * 1e-9, n * 1e9]::numeric[])[n % 9], (enum_range(NULL::color))[n % 3],
		date '2000-01-01' - n, time '01:00' + n * interval '1.5 s', int4send(n), md5(n::text)::uuid, to_timestamp(n * 1e6), -n
	FROM generate_series(101, 400) AS n;
	ALTER TABLE event DROP dropped;
	CREATE TABLE area (id int, key int4range PRIMARY KEY);
	INSERT INTO area VALUES (NULL, '[1,2)');
	CREATE PUBLICATION lagproof FOR TABLE item, event, area`

// writeStatements take two random IDs and a unique number. A statement that fails is rolled back to a savepoint.
var writeStatements = []string{
	"INSERT INTO item VALUES (%[1]d, %[3]d, 'new') ON CONFLICT (id) DO UPDATE SET note = 'conflict %[3]d'",
	"DELETE FROM item WHERE id = %[1]d",
	"UPDATE item SET note = 'note %[3]d' WHERE id BETWEEN %[1]d AND %[1]d + 3",
	"UPDATE item SET content = repeat('%[3]d', 2000) WHERE id = %[1]d",
	"UPDATE item SET id = %[2]d WHERE id = %[1]d",
	"UPDATE item SET code = -code WHERE code = %[1]d; UPDATE item SET code = %[1]d WHERE code = %[2]d; " +
		"UPDATE item SET code = %[2]d WHERE code = -%[1]d",
	"DELETE FROM item WHERE id > %[1]d; SELECT 1 / 0",
	"INSERT INTO event VALUES (%[1]d, NULL), (%[1]d, NULL), (%[3]d, 'brief'); DELETE FROM event WHERE id = %[3]d",
	"UPDATE event SET note = '%[3]d' WHERE id = %[1]d; DELETE FROM event WHERE id = %[2]d",
	"INSERT INTO lagproof.marker VALUES ('%[3]d', 'checkpoint', '')",
}

// gap is a database whose writes since beginGap are missing from its copy.
type gap struct {
	t               *testing.T
	dsn, replicaDSN string
	request         gapfill.Request
}

func beginGap(t *testing.T, version int) *gap {
	server := pgtest.Start(t, pgtest.WithVersion(version), pgtest.WithSetting("wal_keep_size", "256MB"),
		pgtest.WithSetting("full_page_writes", "on"))
	g := &gap{t: t, dsn: server.DSN(), replicaDSN: pgtest.Start(t, pgtest.WithVersion(version)).DSN()}
	g.request.Database = postgres.Database{DSN: g.dsn}
	pgtest.Exec(t, g.replicaDSN, schemaSQL)
	pgtest.Exec(t, g.dsn, schemaSQL)
	pgtest.Exec(t, g.dsn, "SELECT pg_create_logical_replication_slot('lost', 'pgoutput')")
	g.request.WALStart = change.LSN(pgtest.QueryValue[int64](t, g.dsn, "SELECT restart_lsn - '0/0' FROM pg_replication_slots"))
	return g
}

// setBase commits the last transaction before the gap.
func (g *gap) setBase() {
	pgtest.Exec(g.t, g.dsn, "UPDATE area SET id = NULL")
	server, err := walscan.Open(g.t.Context(), g.request.Database)
	require.NoError(g.t, err)
	_, err = server.ScanGap(g.t.Context(), walscan.Horizon{}, g.request.WALStart, server.GetEnd(), func(commit walscan.Commit) {
		g.request.Base.Cursor = change.Cursor{CommitLSN: commit.LSN, CommitMicroseconds: commit.Time.UnixMicro(), XID: commit.XID}
	})
	require.NoError(g.t, err)
}

// readFill ends the gap, runs laterSQL, and returns the changes of the fill.
func (g *gap) readFill(laterSQL string) (changes []change.Change, err error) {
	slot, err := capture.StartSlotExport(g.t.Context(), g.request.Database, "next")
	require.NoError(g.t, err)
	defer pgtest.Exec(g.t, g.dsn, "SELECT pg_drop_replication_slot('next')")
	defer slot.Close()
	g.request.Slot = slot
	fill, err := gapfill.Plan(g.t.Context(), g.request)
	if err != nil {
		return nil, err
	}
	defer fill.Close()
	pgtest.Exec(g.t, g.dsn, laterSQL)
	err = fill.ReadFragments(g.t.Context(), segment.Point{}, func(fragment *change.Transaction) error {
		require.EqualValues(g.t, len(changes), fragment.StartPosition)
		changes = append(changes, fragment.Changes...)
		require.Equal(g.t, len(changes) < fill.ChangeCount, fragment.HasMore)
		return nil
	})
	return changes, err
}

// applyStrictly requires that row affects exactly one row and violates no constraint.
func applyStrictly(t *testing.T, replica *pgx.Conn, row change.Change) {
	require.NoError(t, row.Validate())
	var names, literals, conditions []string
	for index, value := range append(row.Old.AppendValues(nil), row.New.AppendValues(nil)...) {
		column, literal := row.Relation.Columns[index], "NULL"
		if value.Kind == change.ValueText {
			literal = postgres.QuoteLiteral(string(value.Data))
		}
		if names, literals = append(names, column.Name), append(literals, literal); column.IsKey {
			conditions = append(conditions, "concat("+column.Name+") = concat("+literal+")")
		}
	}
	tag, err := replica.Exec(t.Context(), fmt.Sprintf(map[change.Operation]string{
		change.OperationTruncate: "TRUNCATE %[1]s",
		change.OperationInsert:   "INSERT INTO %[1]s (%[2]s) VALUES (%[3]s)",
		change.OperationUpdate:   "UPDATE %[1]s SET (%[2]s) = (%[3]s) WHERE %[4]s",
		change.OperationDelete:   "DELETE FROM %[1]s WHERE ctid = (SELECT ctid FROM %[1]s WHERE %[4]s LIMIT 1)",
	}[row.Operation], row.Relation.Name.SQL(), strings.Join(names, ", "), strings.Join(literals, ", "), strings.Join(conditions, " AND ")))
	require.NoError(t, err)
	require.True(t, tag.RowsAffected() == 1 || row.Operation == change.OperationTruncate, conditions)
}

func TestFillHasTheNetEffectOfRandomTransactions(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			g, random := beginGap(t, version), rand.New(rand.NewPCG(uint64(version), 0))
			early, writer := pgtest.Connect(t, g.dsn), pgtest.Connect(t, g.dsn)
			execute := func(conn *pgx.Conn, sql string) {
				_, err := conn.Exec(t.Context(), sql)
				require.NoError(t, err)
			}
			execute(early, "BEGIN; INSERT INTO event VALUES (0, 'written before the gap')")
			g.setBase()
			for number := 1000; number < 2500; {
				execute(writer, "BEGIN")
				for range random.IntN(6) {
					number++
					statement := writeStatements[random.IntN(len(writeStatements))]
					execute(writer, "SAVEPOINT statement")
					if _, err := writer.Exec(t.Context(), fmt.Sprintf(statement, random.IntN(400), random.IntN(400), number)); err != nil {
						execute(writer, "ROLLBACK TO statement")
					}
					execute(writer, []string{"RELEASE statement", "SELECT"}[random.IntN(2)])
				}
				execute(writer, []string{"ROLLBACK", "COMMIT", "COMMIT", "COMMIT"}[random.IntN(4)])
				if number > 1500 && early.PgConn().TxStatus() != 'I' {
					execute(early, "COMMIT")
					execute(writer, "CHECKPOINT")
				} else if random.IntN(20) == 0 {
					execute(writer, "VACUUM item, event")
				}
			}
			// The slot waits for this transaction while the scan follows the WAL.
			execute(early, "BEGIN; INSERT INTO event VALUES (0, 'last')")
			go func() {
				_, _ = early.Exec(t.Context(), "SELECT pg_sleep(0.6); INSERT INTO event SELECT generate_series(3001, 3300); "+
					"TRUNCATE area; INSERT INTO area VALUES (1, '[5,6)'), (2, '[6,7)'); DELETE FROM area WHERE id = 1; COMMIT")
			}()
			changes, err := g.readFill("INSERT INTO event VALUES (0, 'after the gap')")
			require.NoError(t, err)
			require.Equal(t, change.MarkerGapFill, changes[0].Marker.Kind)
			replica := pgtest.Connect(t, g.replicaDSN)
			for _, row := range changes[1:] {
				applyStrictly(t, replica, row)
			}
			execute(replica, "INSERT INTO event VALUES (0, 'after the gap')")
			require.NoError(t, oracle.CompareTables(t.Context(), g.dsn, g.replicaDSN))
		})
	}
}

func TestFillRetriesRefusedConnections(t *testing.T) {
	t.Parallel()
	g := beginGap(t, 15)
	g.setBase()
	pgtest.Exec(t, g.dsn, "INSERT INTO event SELECT generate_series(1, 10000)")
	var attemptCount atomic.Int64
	g.request.Database.Prepare = func(context.Context, *pgconn.PgConn) error {
		if attemptCount.Add(1) != 3 {
			return errors.New("refused")
		}
		return nil
	}
	changes, err := g.readFill("")
	require.NoError(t, err)
	require.Len(t, changes, 10001)
}

func TestFillIsRefusedWithoutProof(t *testing.T) {
	t.Parallel()
	g := beginGap(t, 15)
	for _, step := range []struct{ gapSQL, laterSQL, expectedError string }{
		{"INSERT INTO lagproof.marker VALUES ('a', 'ddl', '')", "", `marker of kind "ddl"`},
		{"BEGIN; TRUNCATE event; ROLLBACK; CLUSTER item USING item_pkey", "", "public.item has been altered or rewritten"},
		{"TRUNCATE item; INSERT INTO item VALUES (1); CLUSTER item", "", "rewritten after a TRUNCATE"},
		{"ALTER TABLE event ADD number int", "", "public.event has been altered or rewritten"},
		{"INSERT INTO event VALUES (1)", "ALTER TABLE event DROP note, ADD note text", "public.event was altered while"},
		{"INSERT INTO event VALUES (2)", "TRUNCATE event", "public.event has 0 of 1 rows"},
		{"DELETE FROM area; INSERT INTO area VALUES (NULL, '[2,3)')", "", `column "key" is compressed, or of a type`},
	} {
		g.setBase()
		pgtest.Exec(t, g.dsn, step.gapSQL)
		_, err := g.readFill(step.laterSQL)
		require.ErrorContains(t, err, step.expectedError)
	}
	g.setBase()
	g.request.Base.Cursor.XID++
	_, err := g.readFill("")
	require.ErrorContains(t, err, "lacks the last logged transaction")
}
