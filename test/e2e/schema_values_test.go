package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestBytesThatAreNotUTF8AreMigratedAndRepaired(t *testing.T) {
	t.Parallel()
	setupScript, changesScript := readSchemaScenarios(t, "testdata/raw_bytes.sql")
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: setupScript, Settings: scenarioSettings, Arguments: []string{"--initdb-argument=--encoding=SQL_ASCII"},
	})
	runPsqlScript(t, cluster.GetGatewayDSN(0), changesScript)
	requireMatchWithoutRepair(t, cluster)

	cluster.WriteBypassingFence(0,
		"cloud-a", "UPDATE raw_bytes.customer SET note = NULL WHERE name LIKE '% 1'; DELETE FROM raw_bytes.visit")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair", "--from", "onprem", "--timeout", harness.Timeout.String())
	cluster.WaitForMatch()
	cluster.CutOver("cloud-a")
	cluster.RequireIdenticalCopies()
}

func TestMaterializedViewIsRefreshedAfterARepair(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: scenarioSettings, InitSQL: `
		CREATE TABLE charge (id int PRIMARY KEY, amount int);
		INSERT INTO charge VALUES (1, 10);
		CREATE MATERIALIZED VIEW subtotal AS SELECT sum(amount) FROM charge;
		CREATE MATERIALIZED VIEW total AS TABLE subtotal`})
	cluster.WriteBypassingFence(0, "cloud-a", "UPDATE charge SET amount = 99")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "REFRESH MATERIALIZED VIEW subtotal; REFRESH MATERIALIZED VIEW total")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair", "--from", "onprem", "--timeout", harness.Timeout.String())
	cluster.CutOver("cloud-a")
	require.Equal(t, 10, pgtest.QueryValue[int](t, cluster.GetGatewayDSN(0), "TABLE total"))
}

func TestErrorsOfFunctionsPutNoRowValueInLogsOrStatus(t *testing.T) {
	t.Parallel()
	const cardNumber = "4111111111111111"
	cluster := harness.StartVerified(t, harness.Options{Settings: scenarioSettings,
		Arguments: []string{"--log-level=debug"}, InitSQL: `
		CREATE FUNCTION check_card(number text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('session_replication_role') = 'replica' THEN
				RAISE insufficient_privilege USING MESSAGE = 'card ' || number;
			END IF;
			RETURN true;
		END $$;
		CREATE TABLE card (number text);
		INSERT INTO card VALUES ('` + cardNumber + `');
		CREATE TABLE payment (number text CHECK (check_card(number)))`})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE card ADD CHECK (check_card(number))")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO payment TABLE card")

	var status string
	harness.WaitUntil(t, "status reports both failures", func() bool {
		status = cluster.Run("status", "--json").Stdout
		return strings.Contains(status, "check_card(text) line") &&
			strings.Contains(status, "ALTER TABLE public.card failed")
	})
	require.NotContains(t, status, cardNumber)
	harness.WaitUntil(t, "the agent logs the failure", func() bool {
		return strings.Contains(cluster.ReadLog("cloud-a-0"), "check_card(text) line")
	})
	for node, content := range harness.ReadNodeLogs(cluster.Directory) {
		require.NotContains(t, string(content), cardNumber, node)
	}
}

func TestEventTriggersCastsAndPublicationsOfTheApplicationDoNotInterfere(t *testing.T) {
	t.Parallel()
	setupScript, changesScript := readSchemaScenarios(t, "testdata/database_wide.sql")
	cluster := harness.StartVerified(t, harness.Options{InitSQL: setupScript, Settings: scenarioSettings})
	runPsqlScript(t, cluster.GetGatewayDSN(0), changesScript)
	requireMatchWithoutRepair(t, cluster)

	cluster.CutOver("cloud-a")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "CREATE TABLE after_cutover (); INSERT INTO after_cutover DEFAULT VALUES")
	requireMatchWithoutRepair(t, cluster)
	require.Equal(t, []string{"ALTER TABLE", "CREATE TABLE", "DROP TABLE"},
		pgtest.QueryValue[[]string](t, cluster.GetGatewayDSN(0), `SELECT array_agg(DISTINCT tag) FROM database_wide.ddl_log
			WHERE id > (SELECT max(id) FROM database_wide.ddl_log WHERE tag = 'CREATE FUNCTION')`))
}
