package scrub

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// openTestSession returns a session that has no rate limit and never yields.
func openTestSession(t testing.TB, dsn, standbyAddress string) *indexSession {
	session := &indexSession{
		isBlocking:   func(context.Context, uint32) bool { return false },
		waitForBytes: func(context.Context, int) error { return nil },
	}
	require.NoError(t, session.open(t.Context(), postgres.Database{DSN: dsn}, standbyAddress))
	t.Cleanup(session.close)
	return session
}

// newTestChecker returns the checker of a replica.
func newTestChecker(t *testing.T, dsn string) *indexChecker {
	owner := newTestScheduler(time.Now())
	owner.service.env.Node.Site = "replica"
	return &indexChecker{scheduler: owner, service: owner.service, session: openTestSession(t, dsn, "")}
}

func findItemIndex(t testing.TB, dsn string) indexDefinition {
	return indexDefinition{
		indexFile: indexFile{
			OID:      pgtest.QueryValue[uint32](t, dsn, "SELECT 'item_key'::regclass::oid"),
			FileNode: pgtest.QueryValue[uint32](t, dsn, "SELECT pg_relation_filenode('item_key')"),
		},
		Name: "public.item_key", AccessMethod: "btree", Table: change.TableName{Schema: "public", Table: "item"},
		TableOID: pgtest.QueryValue[uint32](t, dsn, "SELECT 'item'::regclass::oid"),
	}
}

func TestFailureOfAnIndexFunctionIsALimitationAndNoEvidence(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	require.NoError(t, control.Install(t.Context(), pgtest.Connect(t, dsn), control.StatePrimary))
	pgtest.Exec(t, dsn, indexSessionSchema)
	for expression, expected := range map[string]string{"get_bucket(id)": "cannot resolve", "id / 0": "amcheck failed"} {
		pgtest.Exec(t, dsn, `CREATE OR REPLACE FUNCTION compute_key(id integer) RETURNS integer
			IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN `+expression+`; END'`)
		record := indexRecord{indexDefinition: findItemIndex(t, dsn)}
		require.NoError(t, newTestChecker(t, dsn).checkIndex(t.Context(), &record, heapSummary{}))
		require.Contains(t, record.limitation, expected)
		require.Zero(t, record.VerifiedAt)
		require.False(t, record.IsDamaged)
	}
}

func TestPrimaryChecksAnIndexOnlyForARequestAndALargeOneOnlyByChoice(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	require.NoError(t, control.Install(t.Context(), pgtest.Connect(t, dsn), control.StatePrimary))
	// Each row has a page of its own.
	pgtest.Exec(t, dsn, `
		CREATE FUNCTION lagproof.get_search_path(regclass) RETURNS text RETURN 'pg_catalog';
		CREATE UNLOGGED TABLE item WITH (fillfactor = 10) AS SELECT id, repeat('x', 500) FROM generate_series(1, 33000) AS id;
		CREATE INDEX item_key ON item (id)`)
	checker := newTestChecker(t, dsn)
	checker.state.Indexes = []indexRecord{{indexDefinition: findItemIndex(t, dsn)}}
	record := &checker.state.Indexes[0]
	server, _ := checker.service.server.Get()
	require.True(t, checker.isDue(record, server), "on a replica")

	checker.service.env.Node.Site = ""
	require.False(t, checker.isDue(record, server))
	require.Equal(t, []IndexFinding{{Name: "public.item_key", Reason: "only lagproof scrub checks the indexes of the primary"}},
		checker.listUnchecked(server))

	added := &request{Request: Request{IsComplete: true}, startTime: time.Now()}
	checker.scheduler.requests = map[string]*request{"id": added}
	require.True(t, checker.isDue(record, server))
	require.ErrorIs(t, checker.checkIndex(t.Context(), record, heapSummary{}), errCheckIsLong)

	added.IncludesLargeIndexes = true
	require.NoError(t, checker.checkIndex(t.Context(), record, heapSummary{}))
	require.Empty(t, checker.listUnchecked(server))
}
