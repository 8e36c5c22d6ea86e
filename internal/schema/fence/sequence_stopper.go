package fence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sequence_stopper.sql
var sequenceStopperSQL string

// maxNarrowedCount is the number of sequences that can be narrowed, at 0.5 ms each, while the copies match.
const maxNarrowedCount = 100

// narrowingLockTimeout bounds Narrow's wait for the fence row, whose holder may be waiting for a sequence.
const narrowingLockTimeout = 500 * time.Millisecond

// SequenceStopper stops the sequences of a cutover's source for one attempt. It is not safe for concurrent use.
//
// It narrows a few sequences at once. Of many, it narrows only those that setval cannot exhaust durably. It locks and
// exhausts the others, which takes a twelfth of the time, and keeps their locks until Narrow or Close. They refuse
// nextval also if its session is lost.
type SequenceStopper struct {
	session *pgx.Conn
	attempt uint64
	// narrowed and locked are the result of the latest ReadStates.
	narrowed, locked sequenceSet
}

// sequenceSet holds the OID and the state of each sequence at the same index.
type sequenceSet struct {
	oids   []uint32
	states []catalog.Sequence
}

// NewSequenceStopper opens a session, and fills its caches.
func NewSequenceStopper(ctx context.Context, database postgres.Database, attempt uint64) (*SequenceStopper, error) {
	session, err := postgres.Connect(ctx, database, "sequences")
	if err != nil {
		return nil, err
	}
	stopper := &SequenceStopper{session: session, attempt: attempt}
	if _, err := stopper.ReadStates(ctx); err != nil {
		stopper.Close()
		return nil, err
	}
	return stopper, nil
}

// Close releases the locks. The sequences stay stopped until the fence opens.
func (s *SequenceStopper) Close() { postgres.Close(s.session) }

// ReadStates returns the states of the application's sequences.
func (s *SequenceStopper) ReadStates(ctx context.Context) ([]catalog.Sequence, error) {
	if err := s.listSequences(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(s.narrowed.readStates(ctx, s.session), s.locked.readStates(ctx, s.session)); err != nil {
		return nil, err
	}
	return slices.Concat(s.narrowed.states, s.locked.states), nil
}

func (s *SequenceStopper) listSequences(ctx context.Context) error {
	s.narrowed, s.locked = sequenceSet{}, sequenceSet{}
	rows, _ := s.session.Query(ctx, `
		SELECT seqrelid, nspname, relname, seqcycle OR relpersistence <> 'p' OR count(*) OVER () <= $1
		FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE `+catalog.UserSchemaCondition+" ORDER BY seqrelid", maxNarrowedCount)
	var oid uint32
	var sequence catalog.Sequence
	var isNarrowed bool
	_, err := pgx.ForEachRow(rows, []any{&oid, &sequence.Name.Schema, &sequence.Name.Table, &isNarrowed}, func() error {
		set := &s.locked
		if isNarrowed {
			set = &s.narrowed
		}
		set.oids, set.states = append(set.oids, oid), append(set.states, sequence)
		return nil
	})
	if err != nil {
		return fmt.Errorf("list the sequences: %w", err)
	}
	return nil
}

// readStates reads a relation only if a sequence of its group has not been called. The groups stay the same, so that
// their plans are reused.
func (s *sequenceSet) readStates(ctx context.Context, querier postgres.Querier) error {
	if len(s.oids) == 0 {
		return nil
	}
	var lastValues []pgtype.Int8
	err := querier.QueryRow(ctx, "SELECT ARRAY(SELECT pg_sequence_last_value(unnest($1::oid[])))", s.oids).Scan(&lastValues)
	if err != nil {
		return fmt.Errorf("read the last values of the sequences: %w", err)
	}
	for index, lastValue := range lastValues {
		s.states[index].LastValue, s.states[index].IsCalled = lastValue.Int64, lastValue.Valid
	}
	for group := range slices.Chunk(s.states, catalog.SequencesPerQuery) {
		if !slices.ContainsFunc(group, func(sequence catalog.Sequence) bool { return !sequence.IsCalled }) {
			continue
		}
		if err := catalog.ReadSequenceStates(ctx, querier, group); err != nil {
			return fmt.Errorf("read the states of the sequences: %w", err)
		}
	}
	return nil
}

// Stop stops the sequences that ReadStates has listed, and returns the states in which it stopped them, in the same
// order. The fence must be closed for the attempt. pool is of the same database. The server ends the stopper's
// session if Narrow or Close does not follow within idleTimeout.
func (s *SequenceStopper) Stop(
	ctx context.Context, pool *pgxpool.Pool, lockTimeout, idleTimeout time.Duration,
) ([]catalog.Sequence, error) {
	var group errgroup.Group
	if len(s.narrowed.oids) > 0 {
		group.Go(func() error { return s.narrowSequences(ctx, pool, lockTimeout) })
	}
	if len(s.locked.oids) > 0 {
		group.Go(func() error { return s.exhaustSequences(ctx, pool, lockTimeout, idleTimeout) })
	}
	err := group.Wait()
	return slices.Concat(s.narrowed.states, s.locked.states), err
}

func (s *SequenceStopper) narrowSequences(ctx context.Context, pool *pgxpool.Pool, lockTimeout time.Duration) error {
	var batch pgx.Batch
	batch.Queue("SELECT set_config('synchronous_commit', 'off', true), set_config('lock_timeout', $1, true)",
		fmt.Sprint(max(lockTimeout.Milliseconds(), 1)))
	batch.Queue("SELECT lagproof.lock_closed_fence($1), lagproof.stop_sequences($2)", s.attempt, s.narrowed.oids)
	for index, oid := range s.narrowed.oids {
		state := &s.narrowed.states[index]
		batch.Queue("SELECT last_value, is_called FROM lagproof.stopped_sequence WHERE relation = $1::oid", oid).
			QueryRow(func(row pgx.Row) error { return row.Scan(&state.LastValue, &state.IsCalled) })
	}
	if err := pool.SendBatch(ctx, &batch).Close(); err != nil {
		return fmt.Errorf("stop the sequences: %w", err)
	}
	return nil
}

// exhaustSequences commits the states on pool before it destroys them, because setval is not transactional. That
// commit precedes the effects of setval in the WAL, so it need not wait for the disk.
func (s *SequenceStopper) exhaustSequences(
	ctx context.Context, pool *pgxpool.Pool, lockTimeout, idleTimeout time.Duration,
) error {
	_, err := s.session.Exec(ctx, fmt.Sprintf("BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = %d; "+
		"SET LOCAL idle_in_transaction_session_timeout = %d", max(lockTimeout.Milliseconds(), 1), idleTimeout.Milliseconds()))
	if err == nil {
		_, err = s.session.Exec(ctx, "SELECT lagproof.lock_sequences($1)", s.locked.oids)
	}
	if err != nil {
		return fmt.Errorf("lock the sequences: %w", err)
	}
	if err := s.locked.readStates(ctx, s.session); err != nil {
		return err
	}
	lastValues, calledFlags := make([]int64, len(s.locked.oids)), make([]bool, len(s.locked.oids))
	for index, state := range s.locked.states {
		lastValues[index], calledFlags[index] = state.LastValue, state.IsCalled
	}
	_, err = pool.Exec(ctx, "SELECT lagproof.save_locked_sequences($1, $2, $3, $4)",
		s.attempt, s.locked.oids, lastValues, calledFlags)
	if err != nil {
		return fmt.Errorf("save the states of the sequences: %w", err)
	}
	// An opening that follows the save waits for the locks, and then restores the states.
	_, err = s.session.Exec(ctx, `SELECT count(setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END))
		FROM pg_sequence JOIN unnest($1::oid[]) AS locked (relation) ON relation = seqrelid`, s.locked.oids)
	if err != nil {
		return fmt.Errorf("exhaust the sequences: %w", err)
	}
	return nil
}

// Confirm fails unless the server has run without interruption since NewSequenceStopper. Stop does not wait for the disk,
// so the caller must be inside the transaction whose synchronous commit relies on it.
func (s *SequenceStopper) Confirm(ctx context.Context) error {
	if err := s.session.Ping(ctx); err != nil {
		return fmt.Errorf("the session that stopped the sequences has ended: %w", err)
	}
	return nil
}

// Narrow narrows the locked sequences and releases their locks, if the fence is a replica's.
func (s *SequenceStopper) Narrow(ctx context.Context) error {
	if s.session.PgConn().TxStatus() != 'T' {
		return nil
	}
	_, err := s.session.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %d;
		SELECT lagproof.stop_sequences() WHERE lagproof.lock_replica_fence(%d); COMMIT`,
		narrowingLockTimeout.Milliseconds(), s.attempt))
	if err != nil {
		return fmt.Errorf("narrow the sequences: %w", err)
	}
	return nil
}
