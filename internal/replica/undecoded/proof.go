package undecoded

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	writerPollInterval = 2 * time.Millisecond
	// maxProofRoundCount allows for a first round that relies on an outdated index of the target.
	maxProofRoundCount = 3
)

// Sums has the sum of the digests of each collection of a closed source. It is empty if there is no collection.
type Sums map[string]digest

// sealedState is the result of the latest Seal.
type sealedState struct {
	attempt uint64
	sums    Sums
}

// otherWritersSQL returns the transactions that can have written a large object, or still can: a client's open transaction
// may not notice that the close has revoked the functions. The fence waits for none of them.
const otherWritersSQL = `
	SELECT ARRAY(
		SELECT format('%s of backend %s', virtualtransaction, pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE granted AND datname = current_database() AND NOT starts_with(application_name, '` + postgres.ApplicationNamePrefix + `')
			AND (locktype = 'virtualxid' AND backend_type = 'client backend' OR locktype = 'transactionid' AND backend_type <> 'autovacuum worker')
		UNION SELECT quote_literal(gid) FROM pg_prepared_xacts WHERE database = current_database())`

// Seal returns the state of a source whose fence has closed for attempt. Without large objects and unlogged tables it runs
// one query.
func (s *Service) Seal(ctx context.Context, attempt uint64) (Sums, error) {
	listed, err := listCollections(ctx, s.sharedPool, s.environment.Config.Schema.Exclude)
	if err != nil || len(listed) == 0 && !s.isAnyExpected.Load() {
		return nil, err
	}
	if slices.ContainsFunc(listed, func(entry listedCollection) bool { return entry.OID == 0 }) {
		if err := s.waitForObjectWriters(ctx); err != nil {
			return nil, err
		}
	}
	if index := slices.IndexFunc(listed, func(entry listedCollection) bool { return !entry.IsFenced }); index >= 0 {
		return nil, fmt.Errorf("unlogged table %s has no fence yet", listed[index])
	}
	sums := Sums{}
	err = s.runTask(ctx, func(ctx context.Context) error {
		known, _ := s.environment.Topology.Get()
		if known.IsDecided(attempt) {
			return topology.ErrAlreadyDecided
		}
		if err := s.refreshClosedSource(ctx, known, func(*collection) bool { return true }); err != nil {
			return err
		}
		for name, c := range s.collections {
			if c.isOversized && !isAcceptedAsEmpty(known, name) {
				return fmt.Errorf("%s is too large to be copied", describeCollection(name))
			}
			sums[name] = c.index.getState().sum
		}
		s.sealed = sealedState{attempt, sums}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the large objects and unlogged tables: %w", err)
	}
	return sums, nil
}

// refreshClosedSource first flushes the WAL, because a tracker does not see an asynchronous commit before that.
func (s *Service) refreshClosedSource(ctx context.Context, known topology.State, isDue func(*collection) bool) (err error) {
	if s.collections[largeObjectsName] != nil {
		if err = s.ensureConnection(ctx); err == nil {
			err = s.increaseHistory(ctx)
		}
	}
	if err == nil {
		err = s.refreshPrimary(ctx, known, isDue)
	}
	s.publishState(known, err)
	return err
}

func (s *Service) waitForObjectWriters(ctx context.Context) error {
	var awaited []string
	for isFirst := true; ; isFirst = false {
		var current []string
		if err := s.sharedPool.QueryRow(ctx, otherWritersSQL).Scan(&current); err != nil {
			return fmt.Errorf("list the writers of large objects: %w", err)
		}
		// A transaction that is prepared meanwhile gets another name, in quotes.
		if awaited = slices.DeleteFunc(current, func(name string) bool {
			return !isFirst && !slices.Contains(awaited, name) && !strings.HasSuffix(name, "'")
		}); len(awaited) == 0 {
			return nil
		}
		if err := host.Sleep(ctx, writerPollInterval); err != nil {
			return fmt.Errorf("transaction %s can write a large object, and has not ended: %w", awaited[0], err)
		}
	}
}

// CheckSeal precedes the vote on attempt. It fails if a client that the fence cannot refuse has changed a large object
// since Seal, as far as that shows without a full scan.
func (s *Service) CheckSeal(ctx context.Context, attempt uint64) error {
	if !s.isAnyExpected.Load() {
		return nil
	}
	return s.runTask(ctx, func(ctx context.Context) error {
		known, _ := s.environment.Topology.Get()
		c := s.collections[largeObjectsName]
		if c == nil {
			return nil
		}
		if c.refreshTime.IsZero() {
			return fmt.Errorf("the source's agent has lost its connection since the fence closed for attempt %d", attempt)
		} else if c.objects.isTracked {
			if err := c.refreshIndex(ctx, s.connection); err != nil {
				return err
			}
			s.publishState(known, nil)
		}
		if s.sealed.attempt != attempt || c.index.getState().sum != s.sealed.sums[c.name] {
			return fmt.Errorf("a direct client changed a large object after the fence closed for attempt %d", attempt)
		}
		return s.recordVotedSum(ctx, attempt, s.sealed.sums[c.name])
	})
}

// Prove makes the target of attempt equal to the source's sums, and then writes nothing until the attempt is decided.
// The target has applied the whole log. Without large objects and unlogged tables it runs one query.
func (s *Service) Prove(ctx context.Context, attempt uint64, sums Sums) error {
	if len(sums) == 0 && !s.isAnyExpected.Load() {
		if listed, err := listCollections(ctx, s.sharedPool, s.environment.Config.Schema.Exclude); err != nil || len(listed) == 0 {
			return err
		}
	}
	err := s.runTask(ctx, func(ctx context.Context) (err error) {
		known, _ := s.environment.Topology.Get()
		if known.IsDecided(attempt) {
			return topology.ErrAlreadyDecided
		}
		if err = s.reachSums(ctx, known, sums); err == nil {
			s.follower.provedAttempt = attempt
		}
		s.publishState(known, err)
		return err
	})
	if err != nil {
		return fmt.Errorf("prove the large objects and unlogged tables equal: %w", err)
	}
	return nil
}

func (s *Service) reachSums(ctx context.Context, known topology.State, sums Sums) error {
	// This reads only the collections that have no index yet.
	if err := s.refreshCollections(ctx, known, func(*collection) bool { return false }); err != nil {
		return err
	}
	isDue := func(c *collection) bool {
		return c.objects == nil || c.objects.isTracked || !known.IsAccepted(UnscannedTargetName)
	}
	replacedCount := s.follower.replacedCount
	var differingName string
	var applyError error
	for roundIndex := range maxProofRoundCount {
		// A table that is accepted as empty has no index that would show its rows.
		hasAcceptedTable := slices.ContainsFunc(slices.Collect(maps.Keys(sums)), func(name string) bool { return isAcceptedAsEmpty(known, name) })
		if roundIndex > 0 || hasAcceptedTable || s.findDifferingCollection(sums) != "" {
			applyError = s.applyChanges(ctx, known, true)
		}
		if err := s.flushWAL(ctx); err != nil {
			return err
		}
		if err := s.refreshCollections(ctx, known, isDue); err != nil {
			return err
		}
		if differingName = s.findDifferingCollection(sums); differingName == "" && applyError == nil {
			break
		}
	}
	if applyError != nil {
		return applyError
	} else if differingName != "" {
		return fmt.Errorf("%s still differs after %d rounds", describeCollection(differingName), maxProofRoundCount)
	}
	if err := s.countReplacedObjects(ctx); err != nil || s.follower.replacedCount <= replacedCount || known.IsAccepted(replacedObjectsName) {
		return err
	}
	return fmt.Errorf("this copy has saved a large object that may exist nowhere else; see %s in lagproof status", replacedObjectsName)
}

// flushWAL lets a replica's tracker see a client's asynchronous commit.
func (s *Service) flushWAL(ctx context.Context) error {
	if c := s.collections[largeObjectsName]; c == nil || !c.objects.isTracked {
		return nil
	}
	return s.increaseHistory(ctx)
}

// findDifferingCollection returns the name of a collection that does not have its sum, or "".
func (s *Service) findDifferingCollection(sums Sums) string {
	for name, c := range s.collections {
		if sum, isListed := sums[name]; c.index.getState().sum != sum || c.table != nil && !isListed {
			return name
		}
	}
	for name, sum := range sums {
		if c := s.collections[name]; c == nil && (name != largeObjectsName || !sum.isZero()) {
			return name
		} else if c != nil && c.isOversized && !s.follower.primary[name].IsAcceptedAsEmpty {
			return name
		}
	}
	return ""
}
