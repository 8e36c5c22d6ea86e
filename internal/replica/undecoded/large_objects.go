package undecoded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// objectBatchSize bounds the locks of a transaction, because lo_unlink takes one for each object.
	objectBatchSize = 500
	// horizonTimeout is how long the first scan waits for the transactions that are older than its tracker.
	horizonTimeout = time.Second
	// rereadRatio limits the share of time in which a replica reads its objects again, to find damage.
	rereadRatio     = 100
	rereadBatchSize = 100
)

// objectStore is the store of all large objects. A key is an object's ID.
type objectStore struct {
	database postgres.Database
	pool     *pgxpool.Pool
	logger   *slog.Logger
	index    *index
	// waitForBytes paces the first scan.
	waitForBytes func(context.Context, int) error

	// tracker is nil if the WAL cannot be read, and walError then says why.
	tracker  *tracker
	walError error
	// isTracked is true if the tracker has every write that the index lacks.
	isTracked, hasScanned, canReadPages bool
	// roleNames and commentVersions are the parts of the digests that the tracker does not cover.
	roleNames, commentVersions map[uint32]string
	clock                      horizonClock
	// followedHorizon is the primary's horizon up to which a replica has every write, cutoverHorizon or 0.
	followedHorizon uint64
	// rereadKey is the last object that rereadObjects has read.
	rereadKey      uint32
	nextRereadTime time.Time
}

// objectCatalogs is what each refresh reads of the server.
type objectCatalogs struct {
	pageFileNode, objectFileNode uint32
	canReadPages                 bool
	oldestXID                    uint64
	roleNames, commentVersions   map[uint32]string
}

const objectCatalogsSQL = `
	SELECT pg_relation_filenode('pg_largeobject'), pg_relation_filenode('pg_largeobject_metadata'),
		has_table_privilege('pg_largeobject', 'SELECT'), pg_snapshot_xmin(pg_current_snapshot())::text::int8,
		(SELECT json_object_agg(oid, rolname) FROM pg_roles),
		(SELECT json_object_agg(objoid, concat(xmin, ctid)) FROM pg_description WHERE classoid = 'pg_largeobject'::regclass)`

func readObjectCatalogs(ctx context.Context, connection *pgx.Conn) (catalogs objectCatalogs, err error) {
	err = connection.QueryRow(ctx, objectCatalogsSQL).Scan(&catalogs.pageFileNode, &catalogs.objectFileNode,
		&catalogs.canReadPages, &catalogs.oldestXID, &catalogs.roleNames, &catalogs.commentVersions)
	if err != nil {
		return catalogs, fmt.Errorf("read the catalogs of large objects: %w", err)
	}
	return catalogs, nil
}

// refresh implements store.
func (o *objectStore) refresh(ctx context.Context, connection *pgx.Conn) error {
	startTime := time.Now()
	catalogs, err := readObjectCatalogs(ctx, connection)
	if err == nil {
		err = o.findChanges(ctx, connection, catalogs)
	}
	if err == nil {
		o.clock.advance(catalogs.oldestXID, startTime)
	}
	return err
}

func (o *objectStore) findChanges(ctx context.Context, connection *pgx.Conn, catalogs objectCatalogs) (err error) {
	if t := o.tracker; t != nil && (t.pageFileNode != catalogs.pageFileNode || t.objectFileNode != catalogs.objectFileNode) {
		o.reset()
	}
	o.canReadPages = catalogs.canReadPages
	if o.tracker != nil {
		keys, err := o.tracker.takeChangedKeys(ctx, connection, o.canReadPages)
		if err != nil && !errors.Is(err, errUntracked) {
			o.logger.Warn("the large objects will be read again", "error", err)
			o.reset()
		} else if err == nil && o.isTracked && !hasRenamedRole(o.roleNames, catalogs.roleNames) {
			keys = append(keys, listChangedKeys(o.commentVersions, catalogs.commentVersions)...)
			o.roleNames, o.commentVersions = catalogs.roleNames, catalogs.commentVersions
			return o.updateEntries(ctx, keys)
		}
	}
	o.isTracked = false
	if o.tracker == nil {
		o.tracker, o.walError = startTracker(ctx, o.database, connection, catalogs.pageFileNode, catalogs.objectFileNode)
		for deadline := time.Now().Add(horizonTimeout); o.tracker != nil; _ = host.Sleep(ctx, 5*time.Millisecond) {
			if catalogs, err = readObjectCatalogs(ctx, connection); err != nil {
				return err
			} else if catalogs.oldestXID > o.tracker.firstXID || time.Now().After(deadline) {
				break
			}
		}
	}
	if err := o.scanObjects(ctx, connection); err != nil {
		return err
	}
	o.roleNames, o.commentVersions = catalogs.roleNames, catalogs.commentVersions
	o.clock.set(catalogs.oldestXID)
	o.isTracked, o.hasScanned = o.tracker != nil && catalogs.oldestXID > o.tracker.firstXID, true
	return nil
}

// reset implements store.
func (o *objectStore) reset() {
	if o.tracker != nil {
		o.tracker.stop()
	}
	o.tracker, o.isTracked, o.clock = nil, false, horizonClock{}
}

// describeFullScan returns why a refresh reads every object, or "" if it reads only the changed ones.
func (o *objectStore) describeFullScan() string {
	switch {
	case o.tracker == nil:
		return fmt.Sprintf("the physical WAL cannot be read (%v)", o.walError)
	case !o.isTracked:
		return "a write transaction is older than the agent's reader of the WAL"
	case !o.canReadPages:
		return "lagproof's role lacks SELECT on pg_catalog.pg_largeobject"
	}
	return ""
}

func hasRenamedRole(previous, current map[uint32]string) bool {
	for oid, name := range current {
		if previousName, isKnown := previous[oid]; isKnown && previousName != name {
			return true
		}
	}
	return false
}

func listChangedKeys(previous, current map[uint32]string) (keys []uint64) {
	for _, versions := range []map[uint32]string{previous, current} {
		for objectID := range versions {
			if previous[objectID] != current[objectID] {
				keys = append(keys, uint64(objectID))
			}
		}
	}
	return keys
}

func (o *objectStore) scanObjects(ctx context.Context, connection *pgx.Conn) error {
	keys, err := listObjects(ctx, connection, "SELECT oid FROM pg_largeobject_metadata")
	if err != nil {
		return err
	}
	digests, err := o.hashInParallel(ctx, keys)
	if err == nil {
		o.index.update(digests, true)
	}
	return err
}

func listObjects(ctx context.Context, querier postgres.Querier, query string, arguments ...any) (keys []uint64, _ error) {
	var objectID uint32
	rows, _ := querier.Query(ctx, query, arguments...)
	_, err := pgx.ForEachRow(rows, []any{&objectID}, func() error {
		keys = append(keys, uint64(objectID))
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the large objects: %w", err)
	}
	return keys, nil
}

// updateEntries hashes the objects of keys again. After a failure, the next refresh is a full scan.
func (o *objectStore) updateEntries(ctx context.Context, keys []uint64) error {
	for ; len(keys) > 0; keys = o.tracker.takeSuspectKeys() {
		digests, err := o.hashInParallel(ctx, keys)
		if err != nil {
			o.isTracked = false
			return err
		}
		o.index.update(digests, false)
	}
	return nil
}

// hashInParallel returns a digest for each of keys, which is zero for an absent object.
func (o *objectStore) hashInParallel(ctx context.Context, keys []uint64) (map[uint64]digest, error) {
	slices.Sort(keys)
	var mutex sync.Mutex
	digests := make(map[uint64]digest, len(keys))
	for _, key := range keys {
		digests[key] = digest{}
	}
	err := runBatches(ctx, keys, func(ctx context.Context, batch []uint64) error {
		var hashed hashedObjects
		if err := o.runInSnapshot(ctx, func(transaction pgx.Tx) (err error) {
			hashed, err = hashObjects(ctx, transaction, batch)
			return err
		}); err != nil {
			return err
		}
		if o.tracker != nil {
			o.tracker.recordLocations(hashed.locations)
		}
		mutex.Lock()
		maps.Copy(digests, hashed.digests)
		mutex.Unlock()
		if o.hasScanned {
			return nil
		}
		return o.waitForBytes(ctx, hashed.byteCount)
	})
	return digests, err
}

// runBatches calls run for the batches of keys, on up to workerCount goroutines. After a failure it starts no other
// batch, and lets the running ones end, because the result of a cancelled commit is unknown.
func runBatches(ctx context.Context, keys []uint64, run func(ctx context.Context, batch []uint64) error) error {
	group, failureContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	const minBatchSize = 32
	for batch := range slices.Chunk(keys, min(max(len(keys)/workerCount+1, minBatchSize), objectBatchSize)) {
		if failureContext.Err() != nil {
			break
		}
		group.Go(func() error { return run(ctx, batch) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// rereadObjects hashes the next batch of a tracked replica's objects again, if that is due. A primary does not, because
// its replicas would then receive its damage.
func (o *objectStore) rereadObjects(ctx context.Context, connection *pgx.Conn) error {
	startTime := time.Now()
	if !o.isTracked || startTime.Before(o.nextRereadTime) {
		return nil
	}
	keys, err := listObjects(ctx, connection,
		"SELECT oid FROM pg_largeobject_metadata WHERE oid > $1 ORDER BY oid LIMIT $2", o.rereadKey, rereadBatchSize)
	if o.rereadKey = 0; len(keys) == rereadBatchSize {
		o.rereadKey = uint32(keys[rereadBatchSize-1])
	}
	if err == nil {
		err = o.updateEntries(ctx, keys)
	}
	o.nextRereadTime = time.Now().Add(rereadRatio * time.Since(startTime))
	return err
}

// getLayout implements store.
func (o *objectStore) getLayout() string { return "" }
