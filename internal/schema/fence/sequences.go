package fence

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// ReplicaStopOptions are the parameters of StopReplicaSequences.
type ReplicaStopOptions struct {
	// MaxAttempt is the latest decided attempt. A fence that has a later one keeps its sequences as they are.
	MaxAttempt uint64
	// RefusesSetval narrows the range of every sequence. Otherwise only a CYCLE sequence changes its definition.
	RefusesSetval bool
	LockTimeout   time.Duration
}

// StopReplicaSequences makes nextval fail on a replica until its fence opens, or ResumeSequences runs. A repeated call
// undoes the effect of a direct setval or ALTER SEQUENCE on that.
func StopReplicaSequences(ctx context.Context, database Database, options ReplicaStopOptions) error {
	begin := fmt.Sprintf("BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL idle_in_transaction_session_timeout = "+
		"'5s'; SET LOCAL lock_timeout = %d", max(options.LockTimeout.Milliseconds(), 1))
	runBatch := func(result any, sql string, arguments ...any) error {
		return pgx.BeginTxFunc(ctx, database, pgx.TxOptions{BeginQuery: begin}, func(transaction pgx.Tx) error {
			return transaction.QueryRow(ctx, sql, arguments...).Scan(result)
		})
	}
	for hasStopped := true; hasStopped; {
		if err := runBatch(&hasStopped, "SELECT lagproof.stop_replica_sequences($1, $2)",
			options.MaxAttempt, options.RefusesSetval); err != nil {
			return fmt.Errorf("stop the sequences: %w", err)
		}
	}
	for previousOID := new(uint32); previousOID != nil; {
		if err := runBatch(&previousOID, "SELECT lagproof.restop_changed_sequences($1, $2, $3)",
			options.MaxAttempt, options.RefusesSetval, *previousOID); err != nil {
			return fmt.Errorf("stop the changed sequences again: %w", err)
		}
	}
	return nil
}

// WidenSequences makes a later StageSequences on a replica fast. Afterwards nextval still fails, but setval succeeds.
func WidenSequences(ctx context.Context, querier postgres.Querier, lockTimeout time.Duration) error {
	_, err := querier.Exec(ctx, fmt.Sprintf(`
		SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = %d;
		SELECT lagproof.widen_sequences(), lagproof.exhaust_widened_sequences()
		FROM (SELECT FROM lagproof.fence WHERE mode = 'replica' AND phase <> 'ready' FOR UPDATE) AS locked`,
		max(lockTimeout.Milliseconds(), 1)))
	if err != nil {
		return fmt.Errorf("restore the definitions of the sequences: %w", err)
	}
	return nil
}

// StageSequences gives the target of a cutover the source's states. A stopped sequence stays exhausted until the fence
// opens, because the attempt can still abort.
func StageSequences(ctx context.Context, transaction pgx.Tx, sequences []catalog.Sequence) error {
	names, lastValues, calledFlags := catalog.SplitSequences(sequences)
	var runningIndexes []int
	var batch pgx.Batch
	// A statement that was replayed since WidenSequences has narrowed those that it used.
	batch.Queue("SELECT lagproof.widen_sequences()")
	batch.Queue(`
		WITH state AS MATERIALIZED (
			SELECT to_regclass(name) AS relation, last_value, is_called, ordinal
			FROM unnest($1::text[], $2::bigint[], $3::boolean[]) WITH ORDINALITY AS listed (name, last_value, is_called, ordinal)
		), updated AS (
			UPDATE lagproof.stopped_sequence AS stopped SET last_value = state.last_value, is_called = state.is_called FROM state
			WHERE stopped.relation = state.relation AND (stopped.last_value, stopped.is_called) <> (state.last_value, state.is_called))
		SELECT ARRAY(SELECT ordinal - 1 FROM state WHERE NOT EXISTS (SELECT FROM lagproof.stopped_sequence WHERE relation = state.relation))`,
		names, lastValues, calledFlags).QueryRow(func(row pgx.Row) error { return row.Scan(&runningIndexes) })
	err := transaction.SendBatch(ctx, &batch).Close()
	if err != nil {
		return fmt.Errorf("set %d stopped sequences: %w", len(names), err)
	}
	var running []catalog.Sequence
	for _, index := range runningIndexes {
		running = append(running, sequences[index])
	}
	if running, err = omitLocalSequences(ctx, transaction, running); err != nil {
		return err
	}
	return catalog.SetSequences(ctx, transaction, running)
}

// omitLocalSequences leaves out each running sequence of an excluded table that its new state would rewind. Such a
// table has rows of its own on each copy.
func omitLocalSequences(
	ctx context.Context, querier postgres.Querier, running []catalog.Sequence,
) ([]catalog.Sequence, error) {
	if len(running) == 0 {
		return nil, nil
	}
	names, lastValues, _ := catalog.SplitSequences(running)
	rows, _ := querier.Query(ctx, `
		SELECT name FROM unnest($1::text[], $2::bigint[]) AS state (name, last_value)
		JOIN pg_sequence ON seqrelid = to_regclass(name)
		WHERE CASE WHEN seqrelid NOT IN (SELECT seqrelid FROM lagproof.list_sequences_to_stop(false))
			THEN (pg_sequence_last_value(seqrelid)::numeric - last_value) * seqincrement >= 0 END`, names, lastValues)
	localNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("read the sequences of the excluded tables: %w", err)
	}
	return slices.DeleteFunc(running, func(sequence catalog.Sequence) bool {
		return slices.Contains(localNames, sequence.Name.SQL())
	}), nil
}

// ResumeSequences restores the definition and the value of each stopped sequence.
func ResumeSequences(ctx context.Context, querier postgres.Querier) error {
	_, err := querier.Exec(ctx, "SELECT FROM lagproof.fence FOR UPDATE; SELECT lagproof.resume_sequences()")
	if err != nil {
		return fmt.Errorf("resume the sequences: %w", err)
	}
	return nil
}

// ReleaseSequences prepares the sequences of a copy that is about to lose its fence without a cutover. It gives them
// the primary's states or, if there are none, advances those of a replica past its rows.
func ReleaseSequences(ctx context.Context, querier postgres.Querier, primarySequences []catalog.Sequence) error {
	if len(primarySequences) == 0 {
		if _, err := querier.Exec(ctx, "SELECT lagproof.release_sequences()"); err != nil {
			return fmt.Errorf("advance the sequences: %w", err)
		}
		return nil
	}
	if err := ResumeSequences(ctx, querier); err != nil {
		return err
	}
	own, err := catalog.LoadSequences(ctx, querier)
	if err != nil {
		return err
	}
	// The primary may have created a sequence since this copy stopped following it.
	ownNames := map[change.TableName]bool{}
	for _, sequence := range own {
		ownNames[sequence.Name] = true
	}
	isMissing := func(sequence catalog.Sequence) bool { return !ownNames[sequence.Name] }
	return catalog.SetSequences(ctx, querier, slices.DeleteFunc(slices.Clone(primarySequences), isMissing))
}

// LoadSequences is catalog.LoadSequences with the value that each stopped sequence had when it was stopped.
func LoadSequences(ctx context.Context, querier postgres.Querier) ([]catalog.Sequence, error) {
	sequences, err := catalog.LoadSequences(ctx, querier)
	if err != nil {
		return nil, err
	}
	stopped, err := loadStoppedSequences(ctx, querier)
	for index, sequence := range sequences {
		if saved, isStopped := stopped[sequence.Name]; isStopped {
			sequences[index] = saved
		}
	}
	return sequences, err
}

func loadStoppedSequences(
	ctx context.Context, querier postgres.Querier,
) (map[change.TableName]catalog.Sequence, error) {
	rows, _ := querier.Query(ctx, `
		SELECT nspname, relname, last_value, is_called
		FROM lagproof.stopped_sequence JOIN pg_class ON pg_class.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace`)
	stopped := map[change.TableName]catalog.Sequence{}
	var sequence catalog.Sequence
	_, err := pgx.ForEachRow(rows, []any{
		&sequence.Name.Schema, &sequence.Name.Table, &sequence.LastValue, &sequence.IsCalled,
	}, func() error {
		stopped[sequence.Name] = sequence
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read lagproof.stopped_sequence: %w", err)
	}
	return stopped, nil
}
