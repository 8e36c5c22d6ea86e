package fence

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"sync/atomic"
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

const (
	// maxNarrowedCount is the number of sequences that can be narrowed, at 0.5 ms each, while the copies match.
	maxNarrowedCount = 100
	// lockedChunkSize is the number of sequences that a session takes at a time.
	lockedChunkSize = 2 * catalog.SequencesPerQuery
	// An exclusive lock visits each possible backend. The stopper has enough sessions for targetStopDuration.
	stopDurationPerSequence = 40 * time.Microsecond
	lockDurationPerBackend  = 55 * time.Nanosecond
	targetStopDuration      = 60 * time.Millisecond
	maxStopperSessionCount  = 24
	// narrowingLockTimeout bounds Narrow's wait for the fence row, whose holder may be waiting for a sequence.
	narrowingLockTimeout = 500 * time.Millisecond
)

// SequenceStopper stops the sequences of a cutover's source for one attempt. It is not safe for concurrent use.
//
// It narrows a few sequences at once. Of many, it narrows only those that setval cannot exhaust durably. It locks and
// exhausts the others, which takes a twelfth of the time, and keeps their locks until Narrow or Close. They refuse
// nextval also if its sessions are lost.
type SequenceStopper struct {
	sessions []*stopperSession
	attempt  uint64
	// narrowed and locked are the result of the latest ReadStates.
	narrowed sequenceSet
	locked   []sequenceSet
}

type stopperSession struct {
	*pgx.Conn
	lockedOIDs []uint32
}

// sequenceSet holds the OID and the state of each sequence at the same index.
type sequenceSet struct {
	oids   []uint32
	states []catalog.Sequence
}

// NewSequenceStopper opens its sessions, and fills their caches.
func NewSequenceStopper(ctx context.Context, database postgres.Database, attempt uint64) (*SequenceStopper, error) {
	first, err := postgres.Connect(ctx, database, "sequences")
	if err != nil {
		return nil, err
	}
	s := &SequenceStopper{sessions: []*stopperSession{{Conn: first}}, attempt: attempt}
	if err := s.prepareSessions(ctx, database); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *SequenceStopper) prepareSessions(ctx context.Context, database postgres.Database) error {
	if err := s.listSequences(ctx); err != nil {
		return err
	}
	var backendCount int64
	if err := s.sessions[0].QueryRow(ctx, "SELECT current_setting('max_connections')::bigint").Scan(&backendCount); err != nil {
		return fmt.Errorf("read max_connections: %w", err)
	}
	chunkDuration := lockedChunkSize * (stopDurationPerSequence + lockDurationPerBackend*time.Duration(backendCount))
	sessionCount := min(len(s.locked)*int(chunkDuration)/int(targetStopDuration)+1, len(s.locked), maxStopperSessionCount)
	for len(s.sessions) < sessionCount {
		further, err := postgres.Connect(ctx, database, "sequences")
		if err != nil {
			break // A server without free connections only makes the pause longer.
		}
		s.sessions = append(s.sessions, &stopperSession{Conn: further})
	}
	for _, session := range s.sessions {
		for _, chunk := range s.locked {
			if err := chunk.readStates(ctx, session); err != nil {
				return err
			}
		}
	}
	return s.narrowed.readStates(ctx, s.sessions[0])
}

// Close releases the locks. The sequences stay stopped until the fence opens.
func (s *SequenceStopper) Close() {
	for _, session := range s.sessions {
		postgres.Close(session.Conn)
	}
}

// ReadStates returns the states of the application's sequences.
func (s *SequenceStopper) ReadStates(ctx context.Context) ([]catalog.Sequence, error) {
	err := s.listSequences(ctx)
	if err == nil {
		err = s.narrowed.readStates(ctx, s.sessions[0])
	}
	if err == nil {
		err = s.forEachChunk(func(session *stopperSession, chunk sequenceSet) error { return chunk.readStates(ctx, session) })
	}
	return s.listStates(), err
}

func (s *SequenceStopper) listStates() []catalog.Sequence {
	states := slices.Clone(s.narrowed.states)
	for _, chunk := range s.locked {
		states = append(states, chunk.states...)
	}
	return states
}

// forEachChunk gives each element of s.locked to the next free session. The first session gets the first one.
func (s *SequenceStopper) forEachChunk(visit func(*stopperSession, sequenceSet) error) error {
	var group errgroup.Group
	var nextIndex atomic.Int64
	nextIndex.Store(int64(len(s.sessions)))
	for firstIndex, session := range s.sessions {
		group.Go(func() error {
			for index := firstIndex; index < len(s.locked); index = int(nextIndex.Add(1)) - 1 {
				if err := visit(session, s.locked[index]); err != nil {
					nextIndex.Store(int64(len(s.locked)))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *SequenceStopper) listSequences(ctx context.Context) error {
	s.narrowed, s.locked = sequenceSet{}, nil
	rows, _ := s.sessions[0].Query(ctx, `
		SELECT seqrelid, nspname, relname, seqcycle OR relpersistence <> 'p' OR count(*) OVER () <= $1
		FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE `+catalog.UserSchemaCondition+" ORDER BY seqrelid", maxNarrowedCount)
	var oid uint32
	var sequence catalog.Sequence
	var isNarrowed bool
	_, err := pgx.ForEachRow(rows, []any{&oid, &sequence.Name.Schema, &sequence.Name.Table, &isNarrowed}, func() error {
		set := &s.narrowed
		if !isNarrowed {
			if len(s.locked) == 0 || len(s.locked[len(s.locked)-1].oids) == lockedChunkSize {
				s.locked = append(s.locked, sequenceSet{})
			}
			set = &s.locked[len(s.locked)-1]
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
func (s sequenceSet) readStates(ctx context.Context, querier postgres.Querier) error {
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
// sessions if Narrow or Close does not follow within idleTimeout.
func (s *SequenceStopper) Stop(
	ctx context.Context, pool *pgxpool.Pool, lockTimeout, idleTimeout time.Duration,
) ([]catalog.Sequence, error) {
	var group errgroup.Group
	if len(s.narrowed.oids) > 0 {
		group.Go(func() error { return s.narrowSequences(ctx, pool, lockTimeout) })
	}
	begin := fmt.Sprintf("BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = %d; "+
		"SET LOCAL idle_in_transaction_session_timeout = %d", max(lockTimeout.Milliseconds(), 1), idleTimeout.Milliseconds())
	group.Go(func() error {
		return s.forEachChunk(func(session *stopperSession, chunk sequenceSet) error {
			if session.lockedOIDs == nil {
				if _, err := session.Exec(ctx, begin); err != nil {
					return fmt.Errorf("begin to lock the sequences: %w", err)
				}
			}
			session.lockedOIDs = append(session.lockedOIDs, chunk.oids...)
			return s.exhaustSequences(ctx, pool, session, chunk)
		})
	})
	err := group.Wait()
	return s.listStates(), err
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
func (s *SequenceStopper) exhaustSequences(ctx context.Context, pool *pgxpool.Pool, session *stopperSession, chunk sequenceSet) error {
	_, err := session.Exec(ctx, "SELECT lagproof.lock_sequences($1, $2)", chunk.oids, session == s.sessions[0])
	if err != nil {
		return fmt.Errorf("lock the sequences: %w", err)
	}
	if err := chunk.readStates(ctx, session); err != nil {
		return err
	}
	lastValues, calledFlags := make([]int64, len(chunk.oids)), make([]bool, len(chunk.oids))
	for index, state := range chunk.states {
		lastValues[index], calledFlags[index] = state.LastValue, state.IsCalled
	}
	_, err = pool.Exec(ctx, "SELECT lagproof.save_locked_sequences($1, $2, $3, $4)",
		s.attempt, chunk.oids, lastValues, calledFlags)
	if err != nil {
		return fmt.Errorf("save the states of the sequences: %w", err)
	}
	// An opening that follows the save waits for the locks, and then restores the states.
	_, err = session.Exec(ctx, `SELECT count(setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END))
		FROM pg_sequence WHERE seqrelid = ANY ($1)`, chunk.oids)
	if err != nil {
		return fmt.Errorf("exhaust the sequences: %w", err)
	}
	return nil
}

// Confirm fails unless the server has run without interruption since NewSequenceStopper. Stop does not wait for the disk,
// so the caller must be inside the transaction whose synchronous commit relies on it.
func (s *SequenceStopper) Confirm(ctx context.Context) error {
	for _, session := range s.sessions {
		if err := session.Ping(ctx); err != nil {
			return fmt.Errorf("a session that stopped the sequences has ended: %w", err)
		}
	}
	return nil
}

// Narrow narrows the locked sequences and releases their locks, if the fence is a replica's.
func (s *SequenceStopper) Narrow(ctx context.Context) error {
	// The first session keeps replayed statements waiting, so it commits last.
	for _, session := range slices.Backward(s.sessions) {
		if session.lockedOIDs == nil {
			continue
		}
		var batch pgx.Batch
		batch.Queue("SELECT set_config('lock_timeout', $1, true)", fmt.Sprint(narrowingLockTimeout.Milliseconds()))
		batch.Queue("SELECT lagproof.stop_sequences($1) WHERE lagproof.lock_replica_fence($2)", session.lockedOIDs, s.attempt)
		batch.Queue("COMMIT")
		if err := session.SendBatch(ctx, &batch).Close(); err != nil {
			return fmt.Errorf("narrow the sequences: %w", err)
		}
	}
	return nil
}
