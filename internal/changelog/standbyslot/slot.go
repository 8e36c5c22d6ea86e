package standbyslot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// creationSnapshotInterval is the time between the records for which a slot's creation waits.
const creationSnapshotInterval = 500 * time.Millisecond

var errPromoted = errors.New("the standby has been promoted")

// standbySlot is one slot on one standby.
type standbySlot struct {
	primary, standby *pgx.Conn
	// database and address identify the standby.
	database       postgres.Database
	address        string
	name           string
	canLogSnapshot bool
	// canKeepSlotsSQL is the result of control.FormatCanKeepSlots.
	canKeepSlotsSQL string
	// A slot that starts near a DDL statement can decode the next transactions with the table's former definition. The
	// temporary slot candidateName is therefore copied only after its restart_lsn has passed candidateStartLSN.
	candidateName, candidateStartLSN string
}

const (
	readPrimarySQL = `
		SELECT (SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'),
			has_function_privilege('pg_log_standby_snapshot()', 'EXECUTE')`
	readStandbySQL = `
		SELECT pg_is_in_recovery(), %s,
			ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE slot_name IN ($1, $2) AND wal_status <> 'lost')`
	readTemporarySQL = `SELECT pg_is_in_recovery(), EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND temporary)`
	// After a promotion, the slot belongs to its reader. So each statement that changes it repeats the check.
	dropSQL = `
		SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE slot_name IN ($1, $2) AND (wal_status = 'lost' OR $3) AND (temporary OR NOT active) AND pg_is_in_recovery()`
	createSQL  = `SELECT lsn::text FROM pg_copy_logical_replication_slot($1, $2, temporary => true)`
	advanceSQL = `
		SELECT pg_replication_slot_advance(slot_name, target_lsn)
		FROM pg_replication_slots, least($3::text::pg_lsn, pg_last_wal_replay_lsn()) AS target_lsn
		WHERE slot_name IN ($1, $2) AND confirmed_flush_lsn < target_lsn AND (temporary OR NOT active) AND pg_is_in_recovery()`
	copySQL = `
		SELECT pg_copy_logical_replication_slot($2, $1, temporary => false) FROM pg_replication_slots
		WHERE slot_name = $2 AND restart_lsn > $3::text::pg_lsn AND pg_is_in_recovery()`
)

// synchronize takes one step towards a valid slot at the position of the primary's, or towards none if that has none.
func (s *standbySlot) synchronize(ctx context.Context) error {
	var primaryLSN *string
	if err := s.primary.QueryRow(ctx, readPrimarySQL, s.name).Scan(&primaryLSN, &s.canLogSnapshot); err != nil {
		return err
	}
	var isStandby, canKeepSlots bool
	var validNames []string
	err := s.standby.QueryRow(ctx, fmt.Sprintf(readStandbySQL, s.canKeepSlotsSQL), s.name, s.candidateName).
		Scan(&isStandby, &canKeepSlots, &validNames)
	if err != nil {
		return err
	} else if !isStandby {
		return errPromoted
	}
	// A valid slot stays on a standby that may get no new one, because Patroni can have put it there.
	if _, err := s.standby.Exec(ctx, dropSQL, s.name, s.candidateName, primaryLSN == nil); err != nil || primaryLSN == nil {
		return err
	}
	if len(validNames) == 0 && canKeepSlots {
		return s.createCandidate(ctx)
	} else if len(validNames) == 0 {
		return nil
	}
	if err := s.logSnapshot(ctx); err != nil {
		return err
	}
	if _, err := s.standby.Exec(ctx, advanceSQL, s.name, s.candidateName, primaryLSN); err != nil {
		return err
	}
	if !slices.Contains(validNames, s.name) {
		_, err = s.standby.Exec(ctx, copySQL, s.name, s.candidateName, s.candidateStartLSN)
	} else if slices.Contains(validNames, s.candidateName) {
		_, err = s.standby.Exec(ctx, "SELECT pg_drop_replication_slot($1)", s.candidateName)
	}
	return err
}

// hastenSynchronization serves a standby that synchronizes slots itself. Its copy of a new slot is temporary, and is lost in a
// failover, until the primary's slot has passed later records of the running transactions. Meanwhile the standby checks ever
// less often, so without these records that takes up to a minute.
func (s *standbySlot) hastenSynchronization(ctx context.Context) error {
	for {
		var isStandby, isTemporary bool
		err := s.standby.QueryRow(ctx, readTemporarySQL, s.name).Scan(&isStandby, &isTemporary)
		if err == nil && !isStandby {
			return errPromoted
		} else if err != nil || !isTemporary {
			return err
		}
		if err := s.primary.QueryRow(ctx, readPrimarySQL, s.name).Scan(nil, &s.canLogSnapshot); err != nil {
			return err
		}
		if err := errors.Join(s.logSnapshot(ctx), host.Sleep(ctx, creationSnapshotInterval)); err != nil {
			return err
		}
	}
}

// createCandidate copies a slot that a WAL sender has created. The creation waits for the replay, and in an SQL statement it
// would hold a snapshot, for which the replay can wait in turn until max_standby_streaming_delay.
func (s *standbySlot) createCandidate(ctx context.Context) error {
	sender, err := postgres.ConnectToStandbyWALSender(ctx, s.database, s.address, component)
	if err != nil {
		return err
	}
	defer postgres.Close(sender)
	group, ctx := errgroup.WithContext(ctx)
	waitCtx, stopWaiting := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopWaiting()
		created, err := pglogrepl.CreateReplicationSlot(ctx, sender, s.name+"_initial", "pgoutput",
			pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "NOEXPORT_SNAPSHOT"})
		if err != nil {
			return err
		}
		return s.standby.QueryRow(ctx, createSQL, created.SlotName, s.candidateName).Scan(&s.candidateStartLSN)
	})
	group.Go(func() (err error) {
		for err == nil && host.Sleep(waitCtx, creationSnapshotInterval) == nil {
			err = s.logSnapshot(ctx)
		}
		return err
	})
	return group.Wait()
}

// logSnapshot writes a record of the running transactions, which a standby needs to create a slot and to move its
// restart_lsn. Without the privilege, it waits for the record that the server writes every 15 s.
func (s *standbySlot) logSnapshot(ctx context.Context) (err error) {
	if s.canLogSnapshot {
		_, err = s.primary.Exec(ctx, "SELECT pg_log_standby_snapshot()")
	}
	return err
}
