package scrub

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestUnresolvedNameInAnIndexFunctionIsALimitationAndNoEvidence(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	session := &indexSession{conn: pgtest.Connect(t, dsn), isBlocking: func(context.Context, uint32) bool { return false }}
	require.NoError(t, control.Install(t.Context(), session.conn, control.StatePrimary))
	pgtest.Exec(t, dsn, indexSessionSchema+`CREATE OR REPLACE FUNCTION compute_key(id integer) RETURNS integer
		IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_bucket(id); END'`)
	require.NoError(t, session.prepare(t.Context()))
	checker := &indexChecker{session: session, scheduler: &scheduler{}}
	checker.scheduler.rates = &rates{foregroundLimiter: throttle.NewLimiter(func() int64 { return 0 })}
	var record indexRecord
	record.TableOID = pgtest.QueryValue[uint32](t, dsn, "SELECT 'item'::regclass::oid")
	record.OID = pgtest.QueryValue[uint32](t, dsn, "SELECT 'item_key'::regclass::oid")

	require.NoError(t, checker.checkIndex(t.Context(), &record, heapSummary{}))
	require.Contains(t, record.limitation, "cannot resolve")
	require.Zero(t, record.VerifiedAt)
}
