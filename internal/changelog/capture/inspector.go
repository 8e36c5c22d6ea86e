package capture

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

const queryTimeout = 30 * time.Second

var errOtherServer = errors.New("the server has restarted or was replaced")

// inspector asks the streaming server what the replication protocol does not tell. It connects on first use.
type inspector struct {
	database postgres.Database
	// startTime identifies the streaming server; after a failover, database leads to another.
	startTime time.Time
	// publications is a comma-separated list.
	publications string
	// nextXID is the server's next xid8 when it was identified.
	nextXID uint64

	mutex      sync.Mutex
	connection *pgx.Conn
}

// identifyServer records the server of the first session, and returns errOtherServer if a later one has another.
func (i *inspector) identifyServer(ctx context.Context, session *pgx.Conn) error {
	var startTime time.Time
	var publications string
	var nextXID uint64
	err := session.QueryRow(ctx, `
		SELECT pg_postmaster_start_time(), coalesce(string_agg(pubname, ','), $2), pg_snapshot_xmax(pg_current_snapshot())::text::int8
		FROM pg_publication WHERE pubname ~ $1`,
		control.PublicationPattern, control.PublicationName).Scan(&startTime, &publications, &nextXID)
	switch {
	case err != nil:
		return err
	case i.startTime.IsZero():
		i.startTime, i.publications, i.nextXID = startTime, publications, nextXID
	case !startTime.Equal(i.startTime):
		return errOtherServer
	}
	return nil
}

// queryRow runs sql, which selects nothing if $1 is not the server's start time.
func (i *inspector) queryRow(ctx context.Context, sql string, argument any, destinations ...any) (err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if i.connection == nil || i.connection.IsClosed() {
		if i.connection, err = postgres.Connect(ctx, i.database, component); err != nil {
			return err
		}
	}
	err = i.connection.QueryRow(ctx, sql, dialect.Adapter, i.startTime, argument).Scan(destinations...)
	if errors.Is(err, pgx.ErrNoRows) {
		return errOtherServer
	}
	return err
}

// selectAborted returns the aborted ones of xids, in ascending order. PostgreSQL omits Stream Abort for
// a subtransaction that it spilled to disk before streaming it; see journal/decisions/streamed-subtransactions.md.
func (i *inspector) selectAborted(ctx context.Context, xids []uint32) (abortedXIDs []uint32, err error) {
	if len(xids) == 0 {
		return nil, nil
	}
	// Each 32-bit XID is extended to the 64-bit XID that is nearest to the current one. The slot's
	// catalog_xmin keeps its status from being discarded.
	err = i.queryRow(ctx, `
		SELECT array_agg(xid ORDER BY xid) FILTER (WHERE status = 'aborted')
		FROM unnest($2::bigint[]) AS xid,
			CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) AS current_xid,
			pg_xact_status((current_xid + ((xid - current_xid) << 32 >> 32))::text::xid8) AS status
		HAVING pg_postmaster_start_time() = $1 AND every(status IS NOT NULL)`, xids, &abortedXIDs)
	return abortedXIDs, err
}

// checkWalSender returns nil if a silent walsender still runs. Reconnecting to one that is only busy,
// for example with a table rewrite, would make it repeat the same work for ever.
func (i *inspector) checkWalSender(ctx context.Context, pid uint32) error {
	var isRunning bool
	err := i.queryRow(ctx,
		"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = $2) WHERE pg_postmaster_start_time() = $1",
		pid, &isRunning)
	if err == nil && !isRunning {
		return errors.New("the walsender has ended")
	}
	return err
}

func (i *inspector) close() {
	if i.connection != nil {
		postgres.Close(i.connection)
	}
}
