package bench

import (
	"strings"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// baselineSite has no synchronous standby, which favours the baseline.
const baselineSite = "cloud-b"

func (f *fixture) createBaselineDatabase(name string) (dsn string) {
	serverDSN := f.GetDSN(0, baselineSite)
	pgtest.Exec(f.b, serverDSN, "CREATE DATABASE "+name)
	return strings.Replace(serverDSN, "/"+devcluster.Database+"?", "/"+name+"?", 1)
}

// subscription is PostgreSQL's built-in logical replication to one replica.
type subscription struct {
	f   *fixture
	dsn string
}

func (f *fixture) newSubscription() subscription {
	dsn := f.createBaselineDatabase("baseline")
	pgtest.Exec(f.b, dsn, createTableSQL+f.data.getIndexSQL())
	return subscription{f: f, dsn: dsn}
}

func (s subscription) runAndWait(statement, condition string) {
	pgtest.Exec(s.f.b, s.dsn, statement)
	connection := pgtest.Connect(s.f.b, s.dsn)
	pollUntil(func() (isMet bool) {
		require.NoError(s.f.b, connection.QueryRow(s.f.b.Context(), "SELECT "+condition).Scan(&isMet))
		return isMet
	})
}

func (s subscription) copyInitialData() {
	s.runAndWait("CREATE SUBSCRIPTION baseline CONNECTION "+postgres.QuoteLiteral(s.f.sourceDSN)+
		" PUBLICATION baseline",
		"EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate IN ('s', 'r'))")
}

func (s subscription) disable() {
	s.runAndWait("ALTER SUBSCRIPTION baseline DISABLE",
		"NOT EXISTS (SELECT FROM pg_stat_subscription WHERE pid IS NOT NULL)")
}

func (s subscription) drainBacklog() {
	s.runAndWait("ALTER SUBSCRIPTION baseline ENABLE", "EXISTS (SELECT FROM account WHERE id = 0)")
}
