package e2e

import (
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
