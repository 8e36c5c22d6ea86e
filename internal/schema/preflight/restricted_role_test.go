package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestCheckNamesWhatARoleWithoutSuperuserCannotFenceOrCreate(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE target")
	pgtest.Exec(t, server.DSN(), `
		CREATE ROLE billing; CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION CREATEROLE IN ROLE billing;
		CREATE EXTENSION pg_buffercache; CREATE EXTENSION citext;
		CREATE FUNCTION get_one() RETURNS int LEAKPROOF RETURN 1;
		CREATE TYPE price_range AS RANGE (subtype = money); CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
		CREATE TABLE journal (id int); ALTER TABLE journal OWNER TO billing;
		CREATE TABLE invoice (id int); ALTER TABLE invoice OWNER TO billing;
		REVOKE UPDATE, DELETE, TRUNCATE ON journal FROM billing; REVOKE DELETE ON invoice FROM billing`)
	source := inspectDatabase(t, server.GetRoleDSN("migrator", "secret"), options)
	refusedObjects := listObjects(source.Findings, preflight.SeverityError)
	require.Contains(t, refusedObjects, "public.journal")
	require.NotContains(t, refusedObjects, "public.invoice")

	const expectedObjects = "extension pg_buffercache, function public.get_one()"
	target := inspectDatabase(t, server.GetDSN("target"), preflight.Options{Durability: options.Durability}).Facts
	require.NotContains(t, listObjects(preflight.Compare(source.Facts, target), preflight.SeverityWarning), expectedObjects)
	target.IsSuperuser = false
	require.Contains(t, listObjects(preflight.Compare(source.Facts, target), preflight.SeverityWarning), expectedObjects)
}
