package e2e

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// The update script's row changes need its DDL, are not idempotent, and use a sequence that a replica has not advanced.
var rateCardFiles = fstest.MapFS{
	"rate_card.control": {Data: []byte("default_version = '1'")},
	"rate_card--1.sql": {Data: []byte(`CREATE TABLE rate (id serial PRIMARY KEY, price int);
		CREATE TABLE note (body text); INSERT INTO note VALUES ('created');`)},
	"rate_card--1--2.sql": {Data: []byte(`UPDATE rate SET price = price * 100; DELETE FROM rate WHERE id = 2;
		ALTER TABLE rate ADD token uuid; INSERT INTO rate (price, token) VALUES (0, gen_random_uuid());
		INSERT INTO note VALUES ('updated'); CREATE TABLE old_rate AS TABLE rate;`)},
}

// The servers have version 18, which can load an extension from any directory.
func TestExtensionScriptTakesEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE purchase (id int PRIMARY KEY);", Settings: scenarioSettings,
		Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, 18), "--postgres-setting",
			"extension_control_path=" + writeExtensions(t, rateCardFiles),
		},
	})
	runPsqlScript(t, cluster.GetGatewayDSN(0), `CREATE EXTENSION rate_card; INSERT INTO rate (price) VALUES (1), (2), (3);
		BEGIN; INSERT INTO purchase VALUES (1);
		SAVEPOINT undone; ALTER EXTENSION rate_card UPDATE TO '2'; ROLLBACK TO undone; INSERT INTO purchase VALUES (2);
		ALTER EXTENSION rate_card UPDATE TO '2'; UPDATE rate SET price = price + 1; CREATE EXTENSION IF NOT EXISTS rate_card;
		INSERT INTO purchase VALUES (3); COMMIT;`)
	requireMatchWithoutRepair(t, cluster)
	require.Equal(t, []int{1, 101, 301},
		pgtest.QueryValue[[]int](t, cluster.GetDSN(0, "cloud-a"), "SELECT array_agg(price ORDER BY price) FROM rate"))
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"),
		"SELECT count(*) FROM lagproof.ddl_failure"))
}
