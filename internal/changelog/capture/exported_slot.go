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
	// StartLSN precedes the commits that the slot delivers, and follows all others.
	StartLSN change.LSN
	// SnapshotName is valid until Close. A transaction of that snapshot may still be invisible to others; wait for it
	// before reading its rows, because the snapshot would take it for aborted until its status is stored.
	SnapshotName string
	session      *pgx.Conn
}

// CreateExportedSlot creates a slot that does not exist, and so waits for the open transactions. The server refuses the
// snapshot, and keeps no slot, if more transactions have aborted meanwhile than it has connections.
func CreateExportedSlot(ctx context.Context, database postgres.Database, name string) (_ *ExportedSlot, err error) {
	session, err := (&Stream{options: Options{Database: database}}).openReplicationSession(ctx)
	if err != nil {
		return nil, err
	}
	slot := &ExportedSlot{session: session}
	if err := slot.create(ctx, name); err != nil {
		slot.Close()
		return nil, fmt.Errorf("create slot %s: %w", name, err)
	}
	return slot, nil
}

func (s *ExportedSlot) create(ctx context.Context, name string) error {
	var version int
	err := s.session.QueryRow(ctx, "SELECT current_setting('server_version_num')::int FROM ("+postgres.SlotSessionSQL+") AS workaround").
		Scan(&version)
	if err != nil {
		return err
	}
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

// Close releases the snapshot. The slot stays.
func (s *ExportedSlot) Close() { postgres.Close(s.session) }
