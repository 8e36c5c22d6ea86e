package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/install"
)

func TestDDLThatCannotBeTerminatedCommitsOnlyBeforeARevocation(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		server := pgtest.Start(t, version)
		m := newMigrationBetween(t, `CREATE ROLE migrator LOGIN SUPERUSER PASSWORD 'secret';
			GRANT SET ON PARAMETER session_replication_role, lc_messages TO migrator;
			GRANT CREATE ON DATABASE postgres TO migrator; GRANT pg_signal_backend TO migrator;
			CREATE TABLE audit (id int); ALTER TABLE audit OWNER TO migrator;
			CREATE FUNCTION compute_total() RETURNS int LANGUAGE sql AS 'INSERT INTO public.audit VALUES (1) RETURNING id';
			CREATE MATERIALIZED VIEW total AS SELECT public.compute_total() WITH NO DATA`, server, server)
		m.Config.Shards[0].Copies["source"] = server.GetRoleDSN("migrator", "secret")
		callEndpoint(t, m.source, install.Endpoint)
		m.execOnSource(t, "ALTER ROLE migrator NOSUPERUSER")
		m.execOnSource(t, "REFRESH MATERIALIZED VIEW total")

		var commits []func() error
		for _, sql := range []string{"REFRESH MATERIALIZED VIEW total", "CREATE SCHEMA late"} {
			client := pgtest.Connect(t, server.DSN())
			_, err := client.Exec(t.Context(), "BEGIN; "+sql)
			require.NoError(t, err)
			commits = append(commits, func() error { return client.PgConn().Exec(t.Context(), "COMMIT").Close() })
		}
		require.NoError(t, fence.RevokeEpoch(t.Context(), pgtest.Connect(t, server.DSN()), 2, false))
		for _, commit := range commits {
			require.True(t, fence.IsRefusal(commit()))
		}
		require.Equal(t, 1, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM audit"))
	})
}
