package undecoded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// scanIdleRatio limits the share of time that the full scans of one collection take.
	scanIdleRatio = 9
	// durationSampleCount refreshes give the estimate of the next one.
	durationSampleCount = 3
	fenceRetryInterval  = 3 * time.Second
)

// largeObjectsName names the collection of all large objects.
var largeObjectsName = catalog.LargeObjectTable.String()

var errNotReplica = errors.New("this copy is no longer a replica")

// item is a row of an unlogged table, or a chunk of a large object.
type item struct {
	_      struct{} `cbor:",toarray"`
	Key    uint64
	Offset int64
	// Values has nil for NULL.
	Values [][]byte
}

// fetchFunc passes the primary's items of keys to visit, in batches that are not empty.
type fetchFunc func(ctx context.Context, keys []uint64, visit func([]item) error) error

// store maintains the index of one collection, and reads and writes its items. Keys are in order. Only readItems and
// getLayout may run beside another method.
type store interface {
	// refresh makes the index include every transaction that is visible and flushed. connection is the same in each
	// call since the last reset.
	refresh(ctx context.Context, connection *pgx.Conn) error
	// reset makes the next refresh rely on no earlier one.
	reset()
	// getLayout returns what two copies must share to exchange items.
	getLayout() string
	// readItems visits the current items of keys, and omits those that no longer exist.
	readItems(ctx context.Context, keys []uint64, visit func(item) error) error
	// writeItems replaces a replica's items of keys by the primary's of primaryKeys.
	writeItems(ctx context.Context, keys, primaryKeys []uint64, fetch fetchFunc) error
}

// collection is one unlogged table, or all large objects.
type collection struct {
	name  string
	index *index
	store store
	// Exactly one of objects and table is set, and equals store.
	objects *objectStore
	table   *tableStore

	// isOversized is true for a table beyond catalog.MaxUnloggedHeapBytes or catalog.MaxUnloggedTableBytes.
	isOversized bool
	// refreshTime is the start of the latest refresh that succeeded. refreshError is that of the latest one.
	refreshTime, nextRefreshTime, nextFenceTime time.Time
	refreshError, prepareError                  error
	durations                                   []time.Duration
}

// getRefreshDuration returns the expected duration of a refresh, or 0 until that is known. The first refresh is slower
// than the others, because it reads every item.
func (c *collection) getRefreshDuration() time.Duration {
	if len(c.durations) < 2 {
		return 0
	}
	return slices.Min(c.durations)
}

func (c *collection) refreshIndex(ctx context.Context, connection *pgx.Conn) error {
	startTime := time.Now()
	if c.refreshError = c.store.refresh(ctx, connection); c.refreshError != nil {
		c.refreshError = fmt.Errorf("%s: %w", describeCollection(c.name), c.refreshError)
		return c.refreshError
	}
	c.recordRefresh(startTime, time.Since(startTime))
	return nil
}

func (c *collection) recordRefresh(startTime time.Time, duration time.Duration) {
	c.durations = append(c.durations[max(len(c.durations)+1-durationSampleCount, 0):], duration)
	c.refreshTime, c.nextRefreshTime = startTime, time.Now().Add(scanIdleRatio*c.getRefreshDuration())
}

func describeCollection(name string) string {
	if name == largeObjectsName {
		return "the large objects"
	}
	return "unlogged table " + name
}

// listedCollection is a row of collectionsSQL. OID is 0 for the large objects.
type listedCollection struct {
	change.TableName
	OID      uint32
	IsFenced bool
}

const collectionsSQL = `
	SELECT nspname::text, relname::text, pg_class.oid,
		EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgname = 'lagproof_fence' AND tgenabled = 'A')
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'r' AND relpersistence = 'u' AND ` + catalog.UserSchemaCondition + `
	UNION ALL
	SELECT 'pg_catalog', 'pg_largeobject', 0, true WHERE (SELECT min(oid) FROM pg_largeobject_metadata) IS NOT NULL`

// listCollections returns the unlogged tables, and the large objects if there is one. exclusions is schema.exclude.
func listCollections(ctx context.Context, querier postgres.Querier, exclusions []string) ([]listedCollection, error) {
	rows, _ := querier.Query(ctx, collectionsSQL)
	listed, err := pgx.CollectRows(rows, pgx.RowToStructByPos[listedCollection])
	if err != nil {
		return nil, fmt.Errorf("look for large objects and unlogged tables: %w", err)
	}
	return catalog.RemoveExcluded(ctx, querier, exclusions, listed, func(entry listedCollection) change.TableName { return entry.TableName })
}

// prepareTable fences a table that no event trigger has fenced, and measures it.
func (c *collection) prepareTable(ctx context.Context, connection *pgx.Conn, isFenced bool) error {
	batch := &pgx.Batch{}
	batch.Queue("SELECT set_config('lock_timeout', '50ms', true)")
	if !isFenced {
		// The table's writers queue behind each attempt.
		if time.Now().Before(c.nextFenceTime) {
			return c.prepareError
		}
		c.nextFenceTime = time.Now().Add(fenceRetryInterval)
		batch.Queue("SELECT lagproof.fence_unlogged_table($1)", c.table.oid)
	}
	batch.Queue("SELECT coalesce(pg_relation_size($1::oid) > $2 OR pg_table_size($1::oid) > $3, false)", c.table.oid, catalog.MaxUnloggedHeapBytes, catalog.MaxUnloggedTableBytes).
		QueryRow(func(row pgx.Row) error { return row.Scan(&c.isOversized) })
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("fence and measure %s: %w", describeCollection(c.name), err)
	}
	return nil
}

// runOnReplica commits write only while the copy is a replica. The commit waits for the standby, because a cutover
// relies on it afterwards.
func runOnReplica(ctx context.Context, pool *pgxpool.Pool, write func(pgx.Tx) error) error {
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL synchronous_commit = on"}
	return pgx.BeginTxFunc(ctx, pool, options, func(transaction pgx.Tx) error {
		if err := write(transaction); err != nil {
			return err
		}
		var isReplica bool
		if err := transaction.QueryRow(ctx, "SELECT mode = 'replica' FROM lagproof.fence FOR SHARE").Scan(&isReplica); err != nil || isReplica {
			return err
		}
		return errNotReplica
	})
}
