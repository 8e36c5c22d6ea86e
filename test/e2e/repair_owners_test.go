package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestRepairOfThePrimaryReadsEachTableOfAForeignKeyAsItsOwner(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE ROLE billing; CREATE ROLE shipping;
		CREATE FUNCTION require_role(expected text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF current_user IN ('lagproof', 'billing', 'shipping') AND current_user <> expected THEN
				RAISE 'a function of % ran as %', expected, current_user;
			END IF;
			RETURN 1;
		END $$;
		CREATE DOMAIN invoice_id AS int CHECK (public.require_role('billing') = 1);
		CREATE TABLE invoice (id invoice_id PRIMARY KEY);
		CREATE TABLE carrier (id int PRIMARY KEY);
		CREATE TABLE shipment (id int PRIMARY KEY, invoice_id int REFERENCES invoice, carrier_id int REFERENCES carrier);
		CREATE INDEX ON shipment ((id + public.require_role('shipping')));
		INSERT INTO invoice VALUES (1), (2); INSERT INTO carrier VALUES (1), (2); INSERT INTO shipment VALUES (1, 1, 1);
		ALTER TABLE invoice OWNER TO billing; ALTER TABLE shipment OWNER TO shipping`})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, `SET session_replication_role = replica;
			DELETE FROM invoice; DELETE FROM carrier; INSERT INTO shipment VALUES (2, 1, 1), (3, 9, 1)`)
	}
	result := cluster.Run("repair", "--from", "cloud-a", "--site", "onprem", "--timeout", "1m").RequireExit(t, harness.ExitFailure)
	require.Contains(t, result.Stderr, "violates constraint")
	require.Equal(t, "{1} {1} {1,2}", pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"),
		"SELECT concat_ws(' ', ARRAY(TABLE invoice), ARRAY(TABLE carrier), ARRAY(SELECT id FROM shipment ORDER BY 1))"))
}

func TestIndexThatAnOwnerCommitsDuringARepairRunsOnlyAsTheOwner(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE ROLE billing; GRANT CREATE ON SCHEMA public TO billing; CREATE SEQUENCE privileged_call;
		CREATE FUNCTION record_role() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM nextval('public.privileged_call') WHERE current_user <> 'billing';
			RETURN 1;
		END $$;
		CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1), (2); ALTER TABLE invoice OWNER TO billing;
		CREATE TABLE payment (id int PRIMARY KEY); INSERT INTO payment VALUES (1), (2); ALTER TABLE payment OWNER TO billing`})
	dsn := cluster.GetDSN(0, "onprem")
	owner := pgtest.Connect(t, dsn)
	// The repair of invoice reads the primary, and that of payment writes it.
	for table, donorSite := range map[string]string{"invoice": "onprem", "payment": "cloud-a"} {
		for _, site := range harness.Sites[1:] {
			cluster.WriteBypassingFence(0, site, "DELETE FROM "+table+" WHERE id = 2")
		}
		arguments := []string{"repair", "--from", donorSite, "--table", "public." + table, "--timeout", "1m"}
		harness.WaitUntil(t, "the difference is known", func() bool {
			return strings.Contains(cluster.Run(append(arguments, "--dry-run")...).Stdout, "would be repaired")
		})
		_, err := owner.Exec(t.Context(), fmt.Sprintf(
			"BEGIN; SET LOCAL ROLE billing; LOCK TABLE %s; CREATE INDEX ON %[1]s ((id + public.record_role()))", table))
		require.NoError(t, err)
		results := make(chan harness.Result, 1)
		go func() { results <- cluster.Run(arguments...) }()
		// The repair of the primary has a short lock timeout, so the server must end the transaction without a delay.
		_, err = owner.Exec(t.Context(), `SET LOCAL statement_timeout = '1min'; RESET ROLE; DO $$ BEGIN
			WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ 'repair' AND wait_event = 'relation') LOOP
				PERFORM pg_stat_clear_snapshot(), pg_sleep(0.001);
			END LOOP;
		END $$; COMMIT`)
		require.NoError(t, err)
		(<-results).RequireExit(t, 0)
		require.False(t, pgtest.QueryValue[bool](t, dsn, "SELECT is_called FROM privileged_call"), table)
	}
}
