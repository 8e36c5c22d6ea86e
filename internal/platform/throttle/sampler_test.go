package throttle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestSamplerSeesTheApplicationOfAnyRoleButNotLagproof(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			server, ctx := pgtest.Start(t, pgtest.WithVersion(version)), t.Context()
			pgtest.Exec(t, server.DSN(), "CREATE ROLE application LOGIN PASSWORD 'secret'")
			conn, err := postgres.Connect(ctx, postgres.Database{DSN: server.DSN()}, "pacing")
			require.NoError(t, err)
			defer postgres.Close(conn)
			tested := sampler{conn: conn}
			_, err = tested.readSample(ctx)
			require.NoError(t, err)

			pgtest.Exec(t, server.DSN(), "SELECT pg_current_xact_id()")
			sample, err := tested.readSample(ctx)
			require.NoError(t, err)
			require.Positive(t, sample.transactionCount)

			pgtest.Connect(t, server.DSN())
			for expectedCount, dsn := range []string{
				server.DSN() + "&application_name=lagproof%20scrub", server.DSN(), server.GetRoleDSN("application", "secret"),
			} {
				client := pgtest.Connect(t, dsn)
				// A delay of a second makes a statement too old to count.
				for isTimely := false; !isTimely; {
					startTime := time.Now()
					_, err = client.Exec(ctx, "ROLLBACK; BEGIN")
					require.NoError(t, err)
					tested.statementTime = time.Time{}
					sample, err = tested.readSample(ctx)
					require.NoError(t, err)
					isTimely = time.Since(startTime) < time.Second
				}
				require.EqualValues(t, min(expectedCount, 1), sample.statements.count, dsn)
				require.GreaterOrEqual(t, sample.sessionCount, sample.statements.count, dsn)
				_, err = client.Exec(ctx, "ROLLBACK")
				require.NoError(t, err)
			}
		})
	}
}
