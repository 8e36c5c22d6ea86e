package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestRenameOfAnObjectThatALargeTableNamesIsNoDamage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `CREATE TABLE invoice (id integer PRIMARY KEY);
			CREATE TABLE audit_entry (id integer PRIMARY KEY, relation regclass, note text) WITH (fillfactor = 10);
			INSERT INTO audit_entry SELECT generate_series(1, 1200), 'invoice', repeat('x', 700);
			CREATE TABLE document (id integer PRIMARY KEY, note text) WITH (fillfactor = 10);
			INSERT INTO document SELECT id, note FROM audit_entry; ANALYZE`,
		Settings: []string{"scrub.interval=1h"},
	})
	require.Greater(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"),
		"SELECT relpages FROM pg_class WHERE oid = 'audit_entry'::regclass"), 1000)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `ALTER TABLE document ADD COLUMN relation regclass;
		UPDATE document SET relation = 'invoice' WHERE id <= 3; ALTER TABLE invoice RENAME TO customer_invoice`)
	cluster.RequireMatch()
	cluster.MustRun("scrub")
	cluster.RequireMatch()
}
