package capture

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// ExportedSlot is a new slot with the snapshot that has exactly the transactions which it will not deliver.
type ExportedSlot struct {
	// MinStartLSN does not follow StartLSN.
	MinStartLSN change.LSN
	// Done is closed once the fields below it are set.
	Done chan struct{}
	Err  error
	// StartLSN precedes the commits that the slot delivers, and follows all others.
	StartLSN change.LSN
	// SnapshotName is valid until Close. A transaction of that snapshot may still be invisible to others; wait for it
	// before reading its rows, because the snapshot would take it for aborted until its status is stored.
	SnapshotName string

	session *pgx.Conn
}

// StartSlotExport begins to create a slot that does not exist, which waits for the open transactions. The server refuses the
// snapshot, and keeps no slot, if more transactions have aborted meanwhile than it has connections.
func StartSlotExport(ctx context.Context, database postgres.Database, name string) (*ExportedSlot, error) {
	session, err := (&Stream{options: Options{Database: database}}).openReplicationSession(ctx)
	if err != nil {
		return nil, err
	}
	slot := &ExportedSlot{session: session, Done: make(chan struct{})}
	var version int
	err = session.QueryRow(ctx, "SELECT current_setting('server_version_num')::int, pg_current_wal_flush_lsn() - '0/0' FROM ("+
		postgres.SlotSessionSQL+") AS workaround").Scan(&version, (*uint64)(&slot.MinStartLSN))
	if err != nil {
		postgres.Close(session)
		return nil, err
	}
	go func() {
		defer close(slot.Done)
		if err := slot.create(ctx, name, version); err != nil {
			slot.Err = fmt.Errorf("create slot %s: %w", name, err)
		}
	}()
	return slot, nil
}

func (s *ExportedSlot) create(ctx context.Context, name string, version int) error {
	options := "EXPORT_SNAPSHOT"
	if version >= failoverSlotVersion {
		options = "(SNAPSHOT 'export', FAILOVER)"
	}
	command := "CREATE_REPLICATION_SLOT " + postgres.QuoteIdentifier(name) + " LOGICAL pgoutput " + options
	result, err := pglogrepl.ParseCreateReplicationSlot(s.session.PgConn().Exec(ctx, command))
	if err != nil {
		return err
	}
	s.SnapshotName = result.SnapshotName
	s.StartLSN, err = pglogrepl.ParseLSN(result.ConsistentPoint)
	return err
}

// Close waits for the creation, and releases the snapshot. The slot stays.
func (s *ExportedSlot) Close() {
	<-s.Done
	postgres.Close(s.session)
}
