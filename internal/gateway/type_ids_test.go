package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

const (
	moodSQL = "CREATE TYPE mood AS ENUM ('sad', 'happy');"
	pairSQL = "CREATE TYPE pair AS (count int, label text);"
)

// startFixtureWithTypes creates the types in another order on each of two servers, so that their IDs collide.
func startFixtureWithTypes(t *testing.T, mode func(*config.Gateway)) *fixture {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	pgtest.Exec(t, source.DSN(), moodSQL+pairSQL)
	pgtest.Exec(t, target.DSN(), pairSQL+moodSQL)
	return startGateway(t, source, source.DSN(), target.DSN(), mode)
}

func TestRegisteredTypesKeepWorkingAcrossCutovers(t *testing.T) {
	forEachMode(t, 1, checkRegisteredTypes)
}

func checkRegisteredTypes(t *testing.T, mode func(*config.Gateway)) {
	type pair struct {
		Count int
		Label string
	}
	f := startFixtureWithTypes(t, mode)
	client := f.connectClient()
	types, err := client.LoadTypes(t.Context(), []string{"mood", "_mood", "pair", "_pair"})
	require.NoError(t, err)
	client.TypeMap().RegisterTypes(types)
	for _, site := range []string{targetSite, sourceSite, targetSite} {
		for _, mode := range []pgx.QueryExecMode{
			pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		} {
			for _, comment := range []string{"", " -- " + site} {
				moods, pairs := []string{"happy", "sad"}, []pair{{1, "a"}}
				require.Equal(t, moods, queryValue[[]string](t, client, "SELECT $1::mood[]"+comment, mode, moods))
				require.Equal(t, pairs, queryValue[[]pair](t, client, "SELECT $1::pair[]"+comment, mode, pairs))
			}
		}
		f.cutOver(site)
	}
	_, err = client.LoadType(t.Context(), "mood")
	requireSQLState(t, pgerrcode.AdminShutdown, err)
	require.ErrorContains(t, err, "user-defined types")
}

func TestDescribedParameterTypesKeepWorkingAcrossACutover(t *testing.T) {
	forEachMode(t, 1, checkDescribedTypes)
}

func checkDescribedTypes(t *testing.T, mode func(*config.Gateway)) {
	f := startFixtureWithTypes(t, mode)
	client := f.connectClient()
	const sql = "SELECT $1::mood::text || pg_typeof($1)"
	require.Equal(t, "sadmood", queryValue[string](t, client, sql, pgx.QueryExecModeCacheDescribe, "sad"))
	f.cutOver(targetSite)
	require.Equal(t, "sadmood", queryValue[string](t, client, sql, pgx.QueryExecModeCacheDescribe, "sad"))
	_, err := client.LoadType(t.Context(), "mood")
	requireSQLState(t, pgerrcode.AdminShutdown, err)
}

func TestDescriptionAfterACutoverDoesNotChangeTheMeaningOfACachedTypeID(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	const centsSQL, ratioSQL = "CREATE DOMAIN cents AS numeric(12,0);", "CREATE DOMAIN ratio AS numeric(12,4);"
	pgtest.Exec(t, source.DSN(), ratioSQL+centsSQL)
	pgtest.Exec(t, target.DSN(), centsSQL+ratioSQL)
	f := startGateway(t, source, source.DSN(), target.DSN())
	client := f.connectClient()
	castValue := func(domain string) string {
		return queryValue[string](t, client, "SELECT $1::"+domain+"::text", pgx.QueryExecModeCacheDescribe, "1.2345")
	}
	require.Equal(t, "1.2345", castValue("ratio"))
	f.cutOver(targetSite)
	require.Equal(t, "1", castValue("cents"))
	require.Equal(t, "1.2345", castValue("ratio"))
}

func TestCatalogReadAfterACutoverEndsASessionThatKnowsRowTypes(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const lookupSQL = "SELECT count(*) FROM pg_type"
		f.executeAtBothSites("CREATE TABLE depot (id int)")
		client := f.connectClient()
		executeSQL(t, client, lookupSQL)
		f.cutOver(targetSite)
		executeSQL(t, client, "SELECT depot FROM depot")
		requireSQLState(t, pgerrcode.AdminShutdown, trySQL(client, lookupSQL))
	})
}
