package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/schema/control"
)

// The target's hasher follows a slot on the target's own WAL, and its scrub reads the stored rows back. So that both run beside
// the load without decoding a loaded row, the unsettled tables belong to catalog.LoadPublicationName, which then omits inserts.
// A table that is mostly TOAST is read back behind its loaders. Any other has no change published, and is read back once it is
// settled, beside its index builds. The walsender still reads each loaded row, on one processor, so the slot is created late.
const (
	// The hasher can start before the load ends if at most maxHiddenTableCount tables remain, with at least
	// minHiddenChunkCount times copy.chunk_size. Each change of a publication costs the walsender a visit of all tables.
	maxHiddenTableCount = 2000
	minHiddenChunkCount = 2
	// toastBytesPerHeapByte is the ratio of the rates at which a walsender or the scrub passes them.
	toastBytesPerHeapByte = 4
	// tablesPerPublication is the number of tables that one transaction locks.
	tablesPerPublication = 200
	// feedStartTimeout is how long the builds wait for the hasher's slot, which cannot be created during a blocking one.
	feedStartTimeout = 3 * time.Second

	// loadMembersQuery returns the tables of publication $1, each with whether DDL has added it to another one of pattern $2.
	loadMembersQuery = `
		SELECT prrelid, count(*) > 1 FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
		WHERE pubname ~ $2 AND prrelid IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = $1)
		GROUP BY prrelid`
	// leavePublicationsQuery returns the statements that remove the tables $1 from lagproof's publications.
	leavePublicationsQuery = `
		SELECT coalesce(string_agg(format('ALTER PUBLICATION %I DROP TABLE ONLY %s;', pubname, prrelid::regclass), ''), '')
		FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE prrelid = ANY ($1) AND pubname ~ $2`
	// lateBuildsQuery returns the WAL that a slot may retain, and the tables with an index that only postdata.Finish builds.
	lateBuildsQuery = `
		SELECT min(pg_size_bytes(setting || unit)), ARRAY(
			SELECT relid::oid FROM lagproof.deferred_statement,
				unnest(ARRAY(SELECT root_oid UNION SELECT relid FROM pg_partition_tree(root_oid))) AS relid
			WHERE stage = 1 AND NOT is_early AND (table_name IS NULL OR to_regclass(table_name) = relid))
		FROM pg_settings WHERE name IN ('max_wal_size', 'max_slot_wal_keep_size') AND setting <> '-1'`
)

// readBack starts the target's hasher, and decides which changes it receives. One goroutine uses it.
type readBack struct {
	conn *pgx.Conn
	// state is that of the current round.
	state copyState
	// startFeed is the hook of Copier.SetReadBackHook. requests makes runFeedRequests call it, and has capacity 1.
	startFeed         func(context.Context) error
	requests, started chan struct{}
	minHiddenBytes    int64
	// isHiding is true once the unsettled tables belong in the load publication. The hasher may start with hasHiddenTables,
	// which says that they have been moved there.
	isHiding, hasHiddenTables       bool
	isFeedRequested, hasAwaitedFeed bool
	dueCheckTime                    time.Time
}

func (c *Copier) newReadBack(ctx context.Context) *readBack {
	r := &readBack{
		conn: c.conn, startFeed: c.readBackHook, requests: make(chan struct{}, 1), started: make(chan struct{}, 1),
		minHiddenBytes: minHiddenChunkCount * int64(c.env.Config.Copy.ChunkSize),
	}
	if !dialect.GetVersion(c.conn.PgConn()).HasRowFilters() {
		r.startFeed = nil // The hasher starts once the copy has ended.
	}
	if r.startFeed != nil {
		go r.runFeedRequests(ctx)
	}
	return r
}

func (r *readBack) runFeedRequests(ctx context.Context) {
	for {
		select {
		case <-r.requests:
			_ = r.startFeed(ctx) // The hasher starts by itself once the copy has ended.
			sendSignal(r.started)
		case <-ctx.Done():
			return
		}
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// advance publishes the settled tables of r.state, and starts the hasher if that is due. isBuilding is true during an index
// build. After an error that satisfies isLockFailure, the tables' builds must wait for another call.
func (r *readBack) advance(ctx context.Context, isBuilding bool) error {
	isExposed, err := r.listLoadMembers(ctx)
	if err != nil {
		return err
	}
	var toHide, toPublish []*tableState
	var unsettledCount int
	var unsettledBytes int64
	for oid, table := range r.state {
		isInOtherPublication, isMember := isExposed[oid]
		if table.getPhase() != tableSettled {
			unsettledCount, unsettledBytes = unsettledCount+1, unsettledBytes+table.source.SizeBytes
			if !isMember || isInOtherPublication {
				toHide = append(toHide, table)
			}
		} else if isMember {
			toPublish = append(toPublish, table)
		}
	}
	// The hasher of a resumed copy can be running.
	isResumed := !r.isHiding && len(isExposed) > 0
	if !r.isHiding && r.startFeed != nil &&
		(unsettledCount == 0 || unsettledCount <= maxHiddenTableCount && (unsettledBytes > r.minHiddenBytes || isResumed)) {
		if r.isHiding, err = r.fitsLateBuilds(ctx); err != nil {
			return err
		}
		r.isFeedRequested = r.isHiding && isResumed
	}
	if !r.isHiding {
		toHide = nil
	}
	if err := r.moveTables(ctx, toPublish, toHide, unsettledCount > 0); err != nil {
		return fmt.Errorf("change the publications of the loading tables: %w", err)
	}
	r.hasHiddenTables = r.isHiding
	if r.isFeedRequested {
		sendSignal(r.requests)
	}
	r.requestFeedIfDue()
	if r.isFeedRequested && !r.hasAwaitedFeed && !isBuilding && unsettledCount < len(r.state) {
		r.hasAwaitedFeed = true
		select {
		case <-r.started:
		case <-time.After(feedStartTimeout):
		}
	}
	return nil
}

// pollFeed calls requestFeedIfDue, which visits every table, at most once in barrierInterval.
func (r *readBack) pollFeed() {
	if time.Since(r.dueCheckTime) > barrierInterval {
		r.dueCheckTime = time.Now()
		r.requestFeedIfDue()
	}
}

func (r *readBack) requestFeedIfDue() {
	if !r.isFeedRequested && r.hasHiddenTables && isFeedDue(r.state, r.minHiddenBytes) {
		r.isFeedRequested = true
		sendSignal(r.requests)
	}
}

// isFeedDue reports whether the rows that can be read back outweigh the narrow rows that a walsender would still have to read,
// or the builds of a heap of at least longBuildBytes are about to keep the slot from being created.
func isFeedDue(state copyState, longBuildBytes int64) bool {
	var balance int64
	for _, table := range state {
		loadedBytes, isSettled := table.estimateLoadedBytes(), table.getPhase() == tableSettled
		switch {
		case isSettled && table.source.SecondaryIndexCount > 0 && table.source.HeapBytes >= longBuildBytes:
			return true
		case table.source.isMostlyTOAST():
			balance += loadedBytes / toastBytesPerHeapByte
		case isSettled:
			balance += loadedBytes
		default:
			balance -= table.source.SizeBytes - loadedBytes
		}
	}
	return balance >= 0
}

func isLockFailure(err error) bool {
	code := postgres.GetSQLState(err)
	return code == pgerrcode.LockNotAvailable || code == pgerrcode.DeadlockDetected
}

func (r *readBack) listLoadMembers(ctx context.Context) (isExposed map[uint32]bool, err error) {
	var oid uint32
	var isInOtherPublication bool
	isExposed = map[uint32]bool{}
	rows, _ := r.conn.Query(ctx, loadMembersQuery, catalog.LoadPublicationName, catalog.PublicationPattern)
	_, err = pgx.ForEachRow(rows, []any{&oid, &isInOtherPublication}, func() error {
		isExposed[oid] = isInOtherPublication
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the tables of publication %s: %w", catalog.LoadPublicationName, err)
	}
	return isExposed, nil
}

// fitsLateBuilds reports whether the server may keep as much WAL as the tables with a late index build are large, because a
// slot retains all the WAL of such a build until that commits.
func (r *readBack) fitsLateBuilds(ctx context.Context) (bool, error) {
	var walBytes int64
	var oids []uint32
	if err := r.conn.QueryRow(ctx, lateBuildsQuery).Scan(&walBytes, &oids); err != nil {
		return false, fmt.Errorf("list the tables with a late index build: %w", err)
	}
	for _, oid := range oids {
		if table := r.state[oid]; table != nil {
			walBytes -= table.source.HeapBytes
		}
	}
	return walBytes >= 0, nil
}

// moveTables leaves the load publication an ordinary one unless isLoading.
func (r *readBack) moveTables(ctx context.Context, toPublish, toHide []*tableState, isLoading bool) error {
	for tables := range slices.Chunk(toPublish, tablesPerPublication) {
		// The walsender would apply the old publication to the earlier changes of a transaction that commits afterwards.
		lockSQL := "LOCK TABLE " + tablesql.Join(tables, ", ", formatOnlyTable) + " IN SHARE MODE;"
		if err := r.joinPublication(ctx, lockSQL, control.PublicationName, tables, formatOnlyTable); err != nil {
			return err
		}
	}
	if !isLoading {
		return r.setOperations(ctx, true)
	}
	for tables := range slices.Chunk(toHide, tablesPerPublication) {
		if err := r.setOperations(ctx, false); err != nil {
			return err
		}
		if err := r.joinPublication(ctx, "", catalog.LoadPublicationName, tables, formatHiddenTable); err != nil {
			return err
		}
	}
	return nil
}

func formatOnlyTable(_ int, table *tableState) string { return "ONLY " + table.definition.Name.SQL() }

func formatHiddenTable(index int, table *tableState) string {
	if table.source.isMostlyTOAST() && table.hasKey() && len(table.definition.GetWritableColumns()) == len(table.definition.Columns) {
		return formatOnlyTable(index, table)
	}
	return formatOnlyTable(index, table) + " WHERE (false)"
}

// setOperations does not write an unchanged publication, because that makes the hasher read its tables again.
func (r *readBack) setOperations(ctx context.Context, includesInserts bool) error {
	operations := "update, delete, truncate"
	if includesInserts {
		operations += ", insert"
	}
	var differs bool
	err := r.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1 AND pubinsert <> $2)",
		catalog.LoadPublicationName, includesInserts).Scan(&differs)
	if err == nil && differs {
		_, err = r.conn.Exec(ctx, fmt.Sprintf("ALTER PUBLICATION %s SET (publish = '%s')", catalog.LoadPublicationName, operations))
	}
	return err
}

// joinPublication moves tables in one transaction, so that each is always in one of lagproof's publications.
func (r *readBack) joinPublication(
	ctx context.Context, lockSQL, publication string, tables []*tableState, formatTable func(int, *tableState) string,
) error {
	oids := make([]uint32, len(tables))
	for index, table := range tables {
		oids[index] = table.definition.OID
	}
	// The timeout exceeds the default deadlock_timeout, after which autovacuum yields.
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '1500ms';" + lockSQL}
	return pgx.BeginTxFunc(ctx, r.conn, options, func(transaction pgx.Tx) error {
		var leaveSQL string
		err := transaction.QueryRow(ctx, leavePublicationsQuery, oids, catalog.PublicationPattern).Scan(&leaveSQL)
		if err == nil {
			_, err = transaction.Exec(ctx, leaveSQL+"ALTER PUBLICATION "+publication+" ADD TABLE "+tablesql.Join(tables, ", ", formatTable))
		}
		if err == nil {
			_, err = transaction.Exec(ctx, "SELECT lagproof.publish_generated_columns(moved) FROM unnest($1::oid[]) AS moved", oids)
		}
		return err
	})
}
