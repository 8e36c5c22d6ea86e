package undecoded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/topology"
)

// A replica removes or replaces a large object without saving it only if lagproof.copied_large_object lists its content.
// That table is evidence only while the primary continues the history from which the content came. A promotion ends
// that history, and so does a restore, which lagproof.large_object_history reveals.

// historyVersion is a row of lagproof.large_object_history. A session lasts as long as the service's connection.
type historyVersion struct {
	SessionID int64 `json:"session_id"`
	Version   int64 `json:"version"`
}

// origin is the row of lagproof.large_object_origin, or zero.
type origin struct {
	epoch   uint64
	history historyVersion
	// horizon is objectStore.followedHorizon.
	horizon uint64
}

// recordHistory increases the primary's version if its large objects have changed.
func (s *Service) recordHistory(ctx context.Context) error {
	c := s.collections[largeObjectsName]
	if c == nil || c.refreshTime.IsZero() {
		return nil
	}
	if current := c.index.getState().cursor; current != s.recordedCursor || s.history.Version == 0 {
		if err := s.increaseHistory(ctx); err != nil {
			return err
		}
		s.recordedCursor = current
	}
	return nil
}

// increaseHistory also flushes the WAL of every earlier commit. It does not wait for the standby, which may be down.
func (s *Service) increaseHistory(ctx context.Context) error {
	next := historyVersion{s.history.SessionID, s.history.Version + 1}
	if next.SessionID == 0 {
		next.SessionID = rand.Int64() | 1
	}
	if _, err := s.connection.Exec(ctx, `
		INSERT INTO lagproof.large_object_history SELECT $1, $2 FROM set_config('synchronous_commit', 'local', true)
		ON CONFLICT (session_id) DO UPDATE SET version = excluded.version`, next.SessionID, next.Version); err != nil {
		return fmt.Errorf("write lagproof.large_object_history: %w", err)
	}
	s.history = next
	return nil
}

func (s *Service) hasLostHistory(ctx context.Context, current, followed historyVersion) (isLost bool, err error) {
	if followed.SessionID == 0 || followed.SessionID == current.SessionID {
		return false, nil
	}
	err = s.sharedPool.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM lagproof.large_object_history WHERE session_id = $1 AND version >= $2)",
		followed.SessionID, followed.Version).Scan(&isLost)
	return isLost, err
}

func (s *Service) loadOrigin(ctx context.Context) (origin, error) {
	if s.follower.origin == nil {
		var stored origin
		err := s.connection.QueryRow(ctx, "SELECT epoch, session_id, version, horizon FROM lagproof.large_object_origin").
			Scan(&stored.epoch, &stored.history.SessionID, &stored.history.Version, &stored.horizon)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return stored, fmt.Errorf("read lagproof.large_object_origin: %w", err)
		}
		s.follower.origin = &stored
	}
	return *s.follower.origin, nil
}

// isContinued reports whether only cutovers between other sites have passed since the replica followed epoch.
func isContinued(known topology.State, epoch uint64, site string) bool {
	return epoch > 0 && !slices.ContainsFunc(known.EpochStarts, func(start topology.EpochStart) bool {
		return start.Epoch > epoch && (start.Promotion != nil || start.PreviousSite == site)
	})
}

// saveOrigin records next. Unless copied is nil, it also replaces the content that is known to be the primary's.
func (s *Service) saveOrigin(ctx context.Context, next origin, copied map[uint64]digest) error {
	if copied == nil && s.follower.origin != nil && *s.follower.origin == next {
		return nil
	}
	err := runOnReplica(ctx, s.pool, func(transaction pgx.Tx) error {
		batch := &pgx.Batch{}
		batch.Queue("DELETE FROM lagproof.large_object_origin")
		batch.Queue("INSERT INTO lagproof.large_object_origin VALUES ($1, $2, $3, $4)",
			next.epoch, next.history.SessionID, next.history.Version, next.horizon)
		if copied != nil {
			batch.Queue("TRUNCATE lagproof.copied_large_object")
		}
		if err := transaction.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(copied)), rowBatchSize) {
			part := make(map[uint64]digest, len(keys))
			for _, key := range keys {
				part[key] = copied[key]
			}
			if err := recordCopiedObjects(ctx, transaction, part); err != nil {
				return err
			}
		}
		return nil
	})
	if s.follower.origin = &next; err != nil {
		s.follower.origin = nil
		return fmt.Errorf("record the origin of the large objects: %w", err)
	}
	return nil
}

// recordVotedSum precedes the vote on attempt, whose commit makes it durable.
func (s *Service) recordVotedSum(ctx context.Context, attempt uint64, sum digest) error {
	if _, err := s.connection.Exec(ctx, `
		UPDATE lagproof.large_object_history SET voted_attempt = $2, voted_sum = $3
		FROM set_config('synchronous_commit', 'off', true) WHERE session_id = $1`, s.history.SessionID, attempt, sum.encodeContent()); err != nil {
		return fmt.Errorf("write lagproof.large_object_history: %w", err)
	}
	return nil
}

// adoptVotedObjects records on a former primary that the new primary has received its large objects, if the index is the one
// that the cutover proved.
func (s *Service) adoptVotedObjects(ctx context.Context, known topology.State) error {
	c, site := s.collections[largeObjectsName], s.environment.Node.Site
	start, _ := known.FindEpochStart(known.Epoch)
	if c == nil || c.refreshTime.IsZero() || start.PreviousSite != site {
		return nil
	}
	followed, err := s.loadOrigin(ctx)
	if err != nil || isContinued(known, followed.epoch, site) {
		return err
	}
	var isProved bool
	err = s.connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM lagproof.large_object_history WHERE voted_attempt = $1 AND voted_sum = $2)",
		start.Attempt, c.index.getState().sum.encodeContent()).Scan(&isProved)
	if err != nil || !isProved {
		return err
	}
	return s.saveOrigin(ctx, origin{epoch: known.Epoch, horizon: cutoverHorizon}, c.index.listAgreedEntries())
}
