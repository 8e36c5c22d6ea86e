package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/control"
)

// withEncodings gives each server that starts the next of encodings.
func withEncodings(encodings ...string) pgtest.Option {
	return func(_ testing.TB, config *pgserver.Config) {
		config.InitdbArguments = []string{"--encoding=" + encodings[0], "--locale=C"}
		encodings = encodings[1:]
	}
}

func tryStatement(t *testing.T, dsn, statement string) error {
	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), statement)
	return err
}

func TestCharacterThatUTF8CannotCarryIsRefusedAtTheWrite(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ encoding, changedBytes, keptBytes, message string }{
		{"EUC_JP", "adf0", "a2e2", "shares its Unicode code point"},
		{"WIN1252", "81", "80", "has no equivalent"},
	} {
		t.Run(testCase.encoding, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 2, "CREATE TABLE product (id int PRIMARY KEY, names text[])",
				withEncodings(testCase.encoding, testCase.encoding, "UTF8"))
			cluster.startMigration()
			cluster.waitForCheckpoint(control.StateStreaming)
			pgtest.Exec(t, cluster.source.DSN(), `
				CREATE TABLE later (id int, name text) PARTITION BY LIST (id);
				CREATE TABLE later_default PARTITION OF later DEFAULT;
				ALTER TABLE product DISABLE TRIGGER ALL`)
			for _, statement := range []string{
				"INSERT INTO product VALUES (1, ARRAY[%s])",
				"SET session_replication_role = replica; UPDATE product SET names = ARRAY['x', %s]",
				"INSERT INTO later VALUES (1, %s)",
				"CREATE TABLE derived AS SELECT %s AS name",
				"ALTER TABLE later ALTER name TYPE varchar USING name || %s",
				"DO $$ BEGIN EXECUTE format('ALTER TABLE later ADD note text DEFAULT %%L', %s); END $$",
			} {
				formatStatement := func(bytes string) string {
					return fmt.Sprintf(statement, fmt.Sprintf(`convert_from('\x%s', '%s')`, bytes, testCase.encoding))
				}
				require.ErrorContains(t, tryStatement(t, cluster.source.DSN(), formatStatement(testCase.changedBytes)),
					testCase.message, statement)
				pgtest.Exec(t, cluster.source.DSN(), formatStatement(testCase.keptBytes))
			}
			cluster.requireExactReplication()
			require.Equal(t, testCase.keptBytes, pgtest.QueryValue[string](t, cluster.targets[0].DSN(),
				"SELECT encode(convert_to(names[2], getdatabaseencoding()), 'hex') FROM product"))
			for index, expectedCount := range []int{4, 0} {
				target := cluster.targets[index]
				require.Equal(t, expectedCount, pgtest.QueryValue[int](t, target.DSN(),
					"SELECT count(*) FROM pg_trigger WHERE tgname = 'lagproof_encoding' AND tgenabled = 'A'"))
				status, err := schema.CheckCutoverEndpoint.Call(t.Context(), target.env.Client, target.env.Node, rpc.Empty{})
				require.NoError(t, err)
				require.Empty(t, status.ListBlockers())
			}
		})
	}
}

func TestCopyNamesACharacterThatWouldChangeAndResumesAfterItsCorrection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE product (id int PRIMARY KEY, name text);
		INSERT INTO product VALUES (1, 'a'), (2, convert_from('\xadf0', 'EUC_JP'))`, withEncodings("EUC_JP", "EUC_JP"))
	cluster.startMigration()
	status := cluster.targets[0].waitForStatus(t, func(status replica.Status) bool {
		return status.State == control.StateStreaming || strings.Contains(status.LastError, "public.product with ctid (0,2)")
	})
	require.Equal(t, control.StateCopying, status.State)
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE product SET name = convert_from(convert_to(name, 'UTF8'), 'UTF8')")
	cluster.requireExactReplication()
}

func TestLaterHashPartitioningOnTextNeedsEqualEncodings(t *testing.T) {
	t.Parallel()
	for _, targetEncoding := range []string{"LATIN1", "UTF8"} {
		t.Run(targetEncoding, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, "CREATE TABLE empty_parent (city text) PARTITION BY HASH (city)",
				withEncodings("LATIN1", targetEncoding))
			cluster.startMigration()
			cluster.waitForCheckpoint(control.StateStreaming)
			pgtest.Exec(t, cluster.source.DSN(), "CREATE TABLE by_number (id int, city text) PARTITION BY HASH (id)")
			for _, statement := range []string{
				"CREATE TABLE depot (city text) PARTITION BY HASH (city)",
				`CREATE TABLE even PARTITION OF empty_parent FOR VALUES WITH (MODULUS 2, REMAINDER 0);
				CREATE TABLE odd PARTITION OF empty_parent FOR VALUES WITH (MODULUS 2, REMAINDER 1);
				INSERT INTO empty_parent SELECT 'München ' || n FROM generate_series(1, 20) AS n`,
			} {
				if err := tryStatement(t, cluster.source.DSN(), "SET client_encoding = UTF8; "+statement); targetEncoding == "UTF8" {
					require.ErrorContains(t, err, "differs between encoding LATIN1 here and UTF8 at site site1")
				} else {
					require.NoError(t, err)
				}
			}
			cluster.requireExactReplication()
		})
	}
}

func TestRewriteInALossyEncodingEvaluatesNoVirtualColumn(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE rate (id int PRIMARY KEY, divisor int, share int GENERATED ALWAYS AS (1 / divisor));
		INSERT INTO rate VALUES (1, 0)`, pgtest.WithVersion(18), withEncodings("WIN1252", "WIN1252"))
	cluster.startMigration()
	// The primary refuses DDL until the log has its slot.
	cluster.emitMarker(control.NewMarker(change.MarkerBarrier, nil))
	require.NoError(t, tryStatement(t, cluster.source.DSN(), "ALTER TABLE rate ALTER id TYPE bigint"))
}
