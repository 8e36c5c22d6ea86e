// Package consumer moves the logical replication slots of other programs, and the publications, at a cutover.
//
// The target creates each slot before the pause. The fence's transitions record in lagproof.consumer_slot where the epoch
// ends on the source and begins on the target, and after the decision the target advances its slot to that LSN.
// See journal/decisions/consumer-slots.md.
package consumer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// failoverSlotVersion introduced the slots that a standby synchronizes.
const failoverSlotVersion = 170000

// Slot is a logical slot of the database that is neither temporary nor lagproof's.
type Slot struct {
	Name       string `json:"name"`
	Plugin     string `json:"plugin"`
	IsTwoPhase bool   `json:"is_two_phase,omitempty"`
	IsFailover bool   `json:"is_failover,omitempty"`
	// Problem says why the slot cannot move, or is empty.
	Problem string `json:"problem,omitempty"`
}

// ListSlots returns the slots in name order. It needs no installed object.
func ListSlots(ctx context.Context, querier postgres.Querier) ([]Slot, error) {
	rows, _ := querier.Query(ctx, `
		SELECT slot_name, plugin, to_jsonb(slot) @> '{"two_phase": true}', to_jsonb(slot) @> '{"failover": true}', CASE
			WHEN wal_status = 'lost' THEN 'it is invalidated'
			WHEN slot_name ~ '^pg_\d+_sync_' THEN 'a subscription is copying a table through it' ELSE '' END
		FROM pg_replication_slots AS slot
		WHERE database = current_database() AND NOT temporary AND NOT starts_with(slot_name, $1) ORDER BY 1`, control.SlotPrefix)
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Slot])
	if err != nil {
		return nil, fmt.Errorf("list the replication slots: %w", err)
	}
	return slots, nil
}

// ListTakenNames returns the names of the server's slots, except lagproof's and those that an attempt has created for a
// primary that is still another copy.
func ListTakenNames(ctx context.Context, querier postgres.Querier) (names []string, err error) {
	var isInstalled bool
	err = querier.QueryRow(ctx, `SELECT to_regclass('lagproof.consumer_slot') IS NOT NULL, ARRAY(
		SELECT slot_name::text FROM pg_replication_slots WHERE NOT temporary AND NOT starts_with(slot_name, $1) ORDER BY 1)`,
		control.SlotPrefix).Scan(&isInstalled, &names)
	if err == nil && isInstalled && len(names) > 0 {
		err = querier.QueryRow(ctx, `SELECT ARRAY(SELECT unnest($1::text[]) EXCEPT
			SELECT slot_name::text FROM lagproof.consumer_slot WHERE start_attempt IS NOT NULL AND end_attempt IS NULL ORDER BY 1)`,
			names).Scan(&names)
	}
	if err != nil {
		return nil, fmt.Errorf("list the names of the replication slots: %w", err)
	}
	return names, nil
}

// Export is what a cutover moves. It has no publications unless it has a slot.
type Export struct {
	Slots        []Slot        `json:"slots,omitempty"`
	Publications []Publication `json:"publications,omitempty"`
}

// Load returns the slots that shouldMove selects.
func Load(ctx context.Context, querier postgres.Querier, shouldMove func(Slot) bool) (export Export, err error) {
	if export.Slots, err = ListSlots(ctx, querier); err != nil {
		return export, err
	}
	export.Slots = slices.DeleteFunc(export.Slots, func(slot Slot) bool { return !shouldMove(slot) })
	if len(export.Slots) > 0 {
		export.Publications, err = loadPublications(ctx, querier)
	}
	return export, err
}

// ListSlotNames returns the names of e.Slots.
func (e Export) ListSlotNames() (names []string) {
	for _, slot := range e.Slots {
		names = append(names, slot.Name)
	}
	return names
}

// MarkSource records on the source that its slots end if attempt commits.
func (e Export) MarkSource(ctx context.Context, querier postgres.Querier, attempt uint64) error {
	if len(e.Slots) == 0 {
		return nil
	}
	_, err := querier.Exec(ctx, `INSERT INTO lagproof.consumer_slot (slot_name, end_attempt) SELECT unnest($1::text[]), $2
		ON CONFLICT (slot_name) DO UPDATE SET end_attempt = $2, close_lsn = NULL, end_lsn = NULL, is_dropped = false`,
		e.ListSlotNames(), attempt)
	if err != nil {
		return fmt.Errorf("write lagproof.consumer_slot: %w", err)
	}
	return nil
}

// PrepareTarget creates the publications, and then the slots, whose decoding must find them. It first records both, so
// that Settle removes them after an abort.
func (e Export) PrepareTarget(ctx context.Context, connection *pgx.Conn, attempt uint64) error {
	var takenName *string
	if err := connection.QueryRow(ctx, "SELECT min(slot_name::text) FROM pg_replication_slots WHERE slot_name = ANY ($1)",
		e.ListSlotNames()).Scan(&takenName); err != nil {
		return err
	} else if takenName != nil {
		return fmt.Errorf("the target already has a replication slot called %s", *takenName)
	}
	if err := pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		newNames, err := copyPublications(ctx, transaction, e.Publications)
		if err != nil {
			return err
		}
		if _, err = transaction.Exec(ctx, "DELETE FROM lagproof.consumer_slot WHERE slot_name = ANY ($1)", e.ListSlotNames()); err != nil {
			return err
		}
		_, err = transaction.Exec(ctx, `INSERT INTO lagproof.consumer_slot (slot_name, start_attempt, created_publications)
			SELECT unnest($1::text[]), $2, $3`, e.ListSlotNames(), attempt, newNames)
		return err
	}); err != nil {
		return err
	}
	version, err := readServerVersion(ctx, connection)
	if err != nil {
		return err
	}
	for _, slot := range e.Slots {
		var arguments string
		if slot.IsTwoPhase {
			arguments += ", twophase => true"
		}
		if slot.IsFailover && version >= failoverSlotVersion {
			arguments += ", failover => true"
		}
		if err := slot.create(ctx, connection, slot.Name, arguments); err != nil {
			return err
		}
	}
	return nil
}

func (s Slot) create(ctx context.Context, connection *pgx.Conn, name, arguments string) error {
	if _, err := connection.Exec(ctx, postgres.FormatPluginSlotCreation("$1", "$2", arguments), name, s.Plugin); err != nil {
		return fmt.Errorf("create slot %s with plugin %s: %w", s.Name, s.Plugin, err)
	}
	return nil
}

// TryTarget is PrepareTarget with temporary slots, which end with connection, and without lasting publications.
func (e Export) TryTarget(ctx context.Context, connection *pgx.Conn) error {
	for _, slot := range e.Slots {
		if err := slot.create(ctx, connection, control.SlotPrefix+"trial_"+strings.ToLower(rand.Text()), ", temporary => true"); err != nil {
			return err
		}
	}
	transaction, err := connection.Begin(ctx)
	if err != nil {
		return err
	}
	_, err = copyPublications(ctx, transaction, e.Publications)
	return cmp.Or(err, transaction.Rollback(ctx))
}
