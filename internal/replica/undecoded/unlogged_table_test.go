package undecoded

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const tablesSQL = `
	SET ROLE clerk;
	CREATE TYPE mood AS ENUM ('calm', 'busy');
	CREATE FUNCTION is_owner() RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT current_user = 'clerk' $$;
	CREATE UNLOGGED TABLE "Login Session" (id int GENERATED ALWAYS AS IDENTITY, token int UNIQUE, state mood, note text, data json,
		doubled int GENERATED ALWAYS AS (2 * token) STORED, CHECK (is_owner()));
	CREATE UNLOGGED TABLE duplicate (number int);
	CREATE UNLOGGED TABLE no_column ();`

func TestProofMakesUnloggedTablesEqual(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]pairOptions{
		"15": {},
		"from 13 to 18": {
			primaryOptions: []pgtest.Option{pgtest.WithVersion(13)}, replicaOptions: []pgtest.Option{pgtest.WithVersion(18)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.schemaSQL, options.dataSQL = tablesSQL, `SET ROLE clerk;
				INSERT INTO "Login Session" (token, state, note, data)
				SELECT n, 'calm', (ARRAY[NULL, '', E'a\tb\\', repeat(md5(n::text), 300)])[n % 4 + 1], '{"a":  1}' FROM generate_series(1, 500) AS n;
				INSERT INTO duplicate SELECT n % 7 FROM generate_series(1, 100) AS n; INSERT INTO no_column SELECT FROM generate_series(1, 3)`
			pair := startPair(t, options)
			pair.waitUntilEqual()
			_, err := pgtest.Connect(t, pair.replica.DSN()).Exec(t.Context(), "DELETE FROM duplicate")
			require.True(t, fence.IsRefusal(err), err)

			clerkDSN, random := pair.primary.GetRoleDSN("clerk", "secret"), rand.New(rand.NewPCG(1, 2))
			for round := range 8 {
				pgtest.Exec(t, clerkDSN, fmt.Sprintf(`
					UPDATE "Login Session" SET token = -token WHERE id %% 9 = %[1]d;
					DELETE FROM "Login Session" WHERE token = %[2]d; INSERT INTO "Login Session" (token) VALUES (%[2]d);
					DELETE FROM duplicate WHERE ctid = (SELECT max(ctid) FROM duplicate WHERE number = %[1]d);
					INSERT INTO duplicate VALUES (%[2]d %% 7), (NULL); INSERT INTO no_column DEFAULT VALUES`, random.IntN(9), 1000+random.IntN(3)+10*round))
				pgtest.Exec(t, []string{clerkDSN, pair.replica.DSN()}[round%2], []string{"VACUUM duplicate", "VACUUM FULL duplicate"}[round/2%2])
				pair.requireProof()
			}
			for _, statement := range []string{
				"ALTER TYPE mood RENAME VALUE 'calm' TO 'idle'", `ALTER TABLE duplicate ADD added int DEFAULT 5`,
				"ALTER TABLE duplicate RENAME TO renamed", "DROP TABLE no_column",
			} {
				pgtest.Exec(t, pair.primary.DSN(), statement)
				pgtest.Exec(t, pair.replica.DSN(), statement)
				pair.requireProof()
			}
			pgtest.Exec(t, pair.replica.DSN(), "SET lagproof.bypass_fence = on; UPDATE renamed SET added = 6 WHERE number = 1")
			pair.requireProof()

			t.Log("a crash empties a table")
			pair.replica.Crash(t)
			pair.waitUntilEqual()
			pair.primary.Crash(t)
			pair.waitUntilEqual()
			pair.requireProof()
		})
	}
}

func TestSlowTableIsNamedAndCanBeAcceptedAsEmpty(t *testing.T) {
	t.Parallel()
	pair := startPair(t, pairOptions{schemaSQL: "CREATE UNLOGGED TABLE cache (id int)", dataSQL: "INSERT INTO cache VALUES (1)"})
	pair.waitUntilEqual()
	pair.requireProof()
	conditions := pair.replica.service.GetStatus().ListPauseConditions(time.Microsecond)
	require.Len(t, conditions, 1)
	require.Equal(t, "unlogged_table:public.cache", conditions[0].Name)

	pair.cluster.UpdateTopology(func(state *topology.State) { state.AddAcceptance(topology.Acceptance{Name: conditions[0].Name}) })
	require.NoError(t, pair.runAttempt(func() {
		require.Zero(t, pgtest.QueryValue[int](t, pair.replica.DSN(), "SELECT count(*) FROM cache"))
	}))
	require.Equal(t, 1, pgtest.QueryValue[int](t, pair.primary.DSN(), "SELECT count(*) FROM cache"))
	pair.cluster.UpdateTopology(func(state *topology.State) { state.RevokeAcceptance(conditions[0].Name) })
	pair.requireProof()
}
