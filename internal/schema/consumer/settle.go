package consumer

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Record is a row of lagproof.consumer_slot with the state of its slot. An attempt is 0, and an LSN empty, if it is unset.
type Record struct {
	Name         string `json:"name"`
	StartAttempt uint64 `json:"start_attempt,omitempty"`
	StartLSN     string `json:"start_lsn,omitempty"`
	EndAttempt   uint64 `json:"end_attempt,omitempty"`
	EndLSN       string `json:"end_lsn,omitempty"`
	// Exists is false once the recorded slot has been dropped, even if another has its name.
	Exists   bool `json:"exists"`
	IsActive bool `json:"is_active"`
	// IsBeforeStart is true if the slot would deliver changes of an earlier epoch.
	IsBeforeStart bool `json:"is_before_start"`
	// IsConsumed is true if the consumer has confirmed every change of the application that precedes EndLSN.
	IsConsumed          bool     `json:"is_consumed"`
	IsDropRecorded      bool     `json:"is_drop_recorded"`
	CreatedPublications []string `json:"created_publications,omitempty"`
}

// LoadRecords returns the records in name order.
func LoadRecords(ctx context.Context, querier postgres.Querier) ([]Record, error) {
	rows, _ := querier.Query(ctx, `
		SELECT record.slot_name, coalesce(start_attempt, 0), coalesce(start_lsn::text, ''), coalesce(end_attempt, 0),
			coalesce(end_lsn::text, ''), slot.slot_name IS NOT NULL, active IS TRUE, (confirmed_flush_lsn < start_lsn) IS TRUE,
			end_lsn IS NOT NULL AND (confirmed_flush_lsn >= close_lsn) IS TRUE, is_dropped, created_publications
		FROM lagproof.consumer_slot AS record LEFT JOIN pg_replication_slots AS slot
			ON slot.slot_name = record.slot_name AND database = current_database() AND NOT is_dropped
		ORDER BY 1`)
	records, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Record])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.consumer_slot: %w", err)
	}
	return records, nil
}

// Decision is the outcome of an attempt, as far as this node knows it.
type Decision int

// Decisions.
const (
	DecisionUnknown Decision = iota
	DecisionCommitted
	DecisionAborted
)

// Action is what a Record needs next.
type Action func(ctx context.Context, connection *pgx.Conn) error

// PlanAction returns nil if the slot needs nothing now. startDecision is that of r.StartAttempt.
func (r Record) PlanAction(startDecision Decision) Action {
	switch {
	case r.StartAttempt > 0 && r.EndAttempt == 0 && startDecision == DecisionAborted:
		return r.undoPreparation
	case r.IsBeforeStart && startDecision == DecisionCommitted:
		// A crash of the server can undo an advance until the next checkpoint.
		return r.advanceToStart
	case r.EndLSN != "" && !r.IsDropRecorded && (!r.Exists || r.IsConsumed && !r.IsActive):
		return r.dropEndedSlot
	}
	return nil
}

func (r Record) dropSlot(ctx context.Context, connection *pgx.Conn) error {
	if !r.Exists {
		return nil
	}
	if _, err := connection.Exec(ctx, "SELECT pg_drop_replication_slot($1)", r.Name); err != nil {
		return fmt.Errorf("drop slot %s: %w", r.Name, err)
	}
	return nil
}

// undoPreparation also drops the new publications, whose column lists could make the replay of DDL fail.
func (r Record) undoPreparation(ctx context.Context, connection *pgx.Conn) error {
	if err := r.dropSlot(ctx, connection); err != nil {
		return err
	}
	script := "DELETE FROM lagproof.consumer_slot WHERE slot_name = " + postgres.QuoteLiteral(r.Name)
	for _, name := range r.CreatedPublications {
		script += "; DROP PUBLICATION IF EXISTS " + pgx.Identifier{name}.Sanitize()
	}
	_, err := connection.Exec(ctx, script)
	return err
}

func (r Record) advanceToStart(ctx context.Context, connection *pgx.Conn) error {
	if r.IsActive {
		return errors.New("a consumer reads slot " + r.Name + " from before LSN " + r.StartLSN + ", and can repeat changes")
	}
	if _, err := connection.Exec(ctx, "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", r.Name, r.StartLSN); err != nil {
		return fmt.Errorf("advance slot %s to LSN %s: %w", r.Name, r.StartLSN, err)
	}
	return nil
}

const resumePublicationsSQL = `SELECT lagproof.resume_publications()
	WHERE NOT EXISTS (SELECT FROM lagproof.consumer_slot WHERE end_lsn IS NOT NULL AND NOT is_dropped)`

func (r Record) dropEndedSlot(ctx context.Context, connection *pgx.Conn) error {
	if err := r.dropSlot(ctx, connection); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, "UPDATE lagproof.consumer_slot SET is_dropped = true WHERE slot_name = "+
		postgres.QuoteLiteral(r.Name)+";"+resumePublicationsSQL)
	return err
}
