package e2e

import (
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

func TestOnlyThePrimaryAcceptsReadWriteSessions(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE TABLE item (id serial PRIMARY KEY); ALTER TABLE item OWNER TO clerk",
	})
	formatClerkDSN := func(dsn string) string {
		parsed, err := url.Parse(dsn)
		require.NoError(t, err)
		query := parsed.Query()
		query.Set("target_session_attrs", "read-write")
		parsed.User, parsed.RawQuery = url.UserPassword("clerk", "secret"), query.Encode()
		return parsed.String()
	}
	waitForPrimary := func(primarySite string) {
		for _, site := range harness.Sites {
			harness.WaitUntil(t, site+" reports whether it is the primary", func() bool {
				connection, err := pgx.Connect(t.Context(), formatClerkDSN(cluster.GetDSN(0, site)))
				if err == nil {
					postgres.Close(connection)
				}
				return (err == nil) == (site == primarySite)
			})
		}
	}
	client := pgtest.Connect(t, formatClerkDSN(cluster.GetGatewayDSN(0)))
	waitForPrimary("onprem")
	cluster.MustRun("cutover", "--to", "cloud-a", "--rehearse", "--timeout", harness.Timeout.String())
	waitForPrimary("onprem")
	for _, site := range []string{"cloud-a", "onprem"} {
		cluster.CutOver(site)
		pgtest.Connect(t, formatClerkDSN(cluster.GetDSN(0, site)))
		_, err := client.Exec(t.Context(), "INSERT INTO item DEFAULT VALUES")
		require.NoError(t, err)
		waitForPrimary(site)
	}

	cluster.InjectFault("kill", "cloud-b-0", "--only=process")
	runPsqlScript(t, cluster.GetDSN(0, "cloud-b"), cluster.MustRun("uninstall", "--sql").Stdout)
	pgtest.Exec(t, formatClerkDSN(cluster.GetDSN(0, "cloud-b")), "DELETE FROM item")
}
