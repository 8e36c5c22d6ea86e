package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Sequence is the state of one sequence, as setval takes it.
type Sequence struct {
	Name      change.TableName `json:"name"`
	LastValue int64            `json:"last_value"`
	IsCalled  bool             `json:"is_called"`
}

// LoadSequences returns the current state of the application's sequences, in name order. Most of its
// cost is planning, which a second call on the same connection does not repeat.
func LoadSequences(ctx context.Context, querier postgres.Querier) ([]Sequence, error) {
	names, err := loadNames(ctx, querier, `
		SELECT nspname, relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE pg_class.oid = ANY (ARRAY(SELECT seqrelid FROM pg_sequence)) AND `+UserSchemaCondition+
		` ORDER BY nspname, relname`)
	if err != nil {
		return nil, fmt.Errorf("list sequences: %w", err)
	}
	sequences := make([]Sequence, len(names))
	for index, name := range names {
		sequences[index].Name = name
	}
	for group := range slices.Chunk(sequences, SequencesPerQuery) {
		if err := ReadSequenceStates(ctx, querier, group); err != nil {
			return nil, fmt.Errorf("read sequence states: %w", err)
		}
	}
	return sequences, nil
}

// SequencesPerQuery bounds the arms of one UNION ALL, whose planning time is quadratic.
const SequencesPerQuery = 100

// ReadSequenceStates reads the sequence relations, because pg_sequences.last_value is NULL while is_called is false.
func ReadSequenceStates(ctx context.Context, querier postgres.Querier, sequences []Sequence) error {
	selects := make([]string, len(sequences))
	for index, sequence := range sequences {
		selects[index] = fmt.Sprintf("SELECT %d, last_value, is_called FROM %s", index, sequence.Name.SQL())
	}
	rows, _ := querier.Query(ctx, strings.Join(selects, " UNION ALL "))
	var index int
	var state Sequence
	_, err := pgx.ForEachRow(rows, []any{&index, &state.LastValue, &state.IsCalled}, func() error {
		sequences[index].LastValue, sequences[index].IsCalled = state.LastValue, state.IsCalled
		return nil
	})
	return err
}

// SplitSequences returns the fields of sequences as the arguments of unnest.
func SplitSequences(sequences []Sequence) (names []string, lastValues []int64, calledFlags []bool) {
	names, lastValues, calledFlags =
		make([]string, len(sequences)), make([]int64, len(sequences)), make([]bool, len(sequences))
	for index, sequence := range sequences {
		names[index], lastValues[index], calledFlags[index] = sequence.Name.SQL(), sequence.LastValue, sequence.IsCalled
	}
	return names, lastValues, calledFlags
}

// SetSequences gives each sequence its state, in one round trip. Like setval, it is not undone by a rollback.
func SetSequences(ctx context.Context, querier postgres.Querier, sequences []Sequence) error {
	names, lastValues, calledFlags := SplitSequences(sequences)
	_, err := querier.Exec(ctx, `
		SELECT count(setval(name::regclass, last_value, is_called))
		FROM unnest($1::text[], $2::bigint[], $3::boolean[]) AS state (name, last_value, is_called)`, names, lastValues,
		calledFlags)
	if err != nil {
		return fmt.Errorf("set %d sequences: %w", len(sequences), err)
	}
	return nil
}

func loadNames(ctx context.Context, querier postgres.Querier, query string) ([]change.TableName, error) {
	rows, _ := querier.Query(ctx, query)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[change.TableName])
}
