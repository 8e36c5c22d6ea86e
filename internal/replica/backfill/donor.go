package backfill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/schema/control"
)

const markerTimeout = time.Minute

// versionsQuery returns the sourceTable.Version of each named table. It covers the versions of the catalog rows that
// define the table's columns, indexes and constraints, and so also changes with statements that undo each other.
// It also covers the labels and attributes of the types in its columns, which determine the text form of stored values.
// Each chunk runs it, so it scans no catalog.
const versionsQuery = `
	SELECT encode(sha256(convert_to((
		oid, relfilenode, relreplident, (SELECT xmin FROM lagproof.replica_identity WHERE table_oid = pg_class.oid),
		ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 ORDER BY attnum),
		ARRAY(SELECT xmin FROM pg_index WHERE indrelid = pg_class.oid AND (indisunique OR indisexclusion) ORDER BY indexrelid),
		ARRAY(SELECT xmin FROM pg_constraint WHERE conrelid = pg_class.oid ORDER BY oid),
		ARRAY(
			WITH RECURSIVE used (type_oid) AS (
				SELECT atttypid FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND atttypid >= 16384
				UNION
				SELECT unnest((
					SELECT ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
						|| ARRAY(SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid))
					FROM pg_type WHERE oid = type_oid)) FROM used)
			SELECT (type_oid, ARRAY(SELECT (oid, enumlabel) FROM pg_enum WHERE enumtypid = type_oid ORDER BY oid), ARRAY(
				SELECT (attnum, atttypid) FROM pg_attribute
				WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = type_oid) AND attnum > 0 ORDER BY attnum))::text
			FROM used ORDER BY type_oid)
	)::text, getdatabaseencoding())), 'hex')
	FROM unnest($1::text[]) WITH ORDINALITY AS requested (table_name, ordinal) LEFT JOIN pg_class ON oid = to_regclass(table_name)
	ORDER BY ordinal`

// storageQuery returns File, HeapBytes, SecondaryIndexCount and NeedsOrder of each named table.
const storageQuery = `
	SELECT format('%s/%s', table_oid::oid, pg_relation_filenode(table_oid)), coalesce(pg_relation_size(table_oid), 0), indexes.*
	FROM unnest($1::text[]) WITH ORDINALITY AS requested (table_name, ordinal), to_regclass(table_name) AS table_oid, LATERAL (
		SELECT count(*) FILTER (WHERE NOT indisprimary AND NOT indisreplident),
			coalesce(bool_or(indisclustered OR relam = (SELECT oid FROM pg_am WHERE amname = 'brin')), false)
		FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = table_oid) AS indexes
	ORDER BY ordinal`

// Donor serves the rows of the primary to the copies that are being loaded.
type Donor struct {
	env       *host.Environment
	logClient *changelog.Client
	// controlPool is separate from readPool, so that a barrier never waits for a chunk.
	controlPool, readPool *pgxpool.Pool
	governor              *throttle.Governor
	standbys              []*standby
	hasher                RangeHasher
	// unpacedRead is held by the one read that bypasses governor.
	unpacedRead              sync.Mutex
	sentBytes, standbyChunks prometheus.Counter
	// lifetime ends with Run.
	lifetime    context.Context
	endLifetime context.CancelFunc

	barrierMutex  sync.Mutex
	latestBarrier barrier

	// exportAdmission lets a request find the snapshot that a simultaneous one opens.
	exportAdmission *semaphore.Weighted
	exportsMutex    sync.Mutex
	exports         map[string]*export
}

// NewDonor registers the endpoints of the donor, which refuses calls unless its copy is the primary. hasher may be nil.
func NewDonor(
	env *host.Environment, logClient *changelog.Client, governor *throttle.Governor, hasher RangeHasher, timeouts StandbyTimeouts,
) (*Donor, error) {
	targetCount := max(len(env.Config.Sites)-1, 1)
	controlPool, err := postgres.NewPool(env.GetDatabase(), "copy planner", targetCount)
	if err != nil {
		return nil, err
	}
	readPool, err := postgres.NewPool(
		env.GetStageDatabase(stage.Transfer), "copy reader", targetCount*(env.Config.Copy.Workers+1))
	if err != nil {
		return nil, err
	}
	d := &Donor{
		env: env, logClient: logClient, controlPool: controlPool, readPool: readPool, governor: governor,
		hasher: hasher, exportAdmission: semaphore.NewWeighted(1), exports: map[string]*export{},
	}
	d.lifetime, d.endLifetime = context.WithCancel(context.Background())
	d.sentBytes = promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "lagproof_copy_sent_bytes_total",
		Help: "Compressed row data that the primary has sent for initial copies.",
	})
	d.standbyChunks = promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "lagproof_copy_standby_chunks_total", Help: "Chunks of initial copies that were read from a standby.",
	})
	if d.standbys, err = newStandbys(env, controlPool, targetCount*env.Config.Copy.Workers, timeouts); err != nil {
		return nil, err
	}
	barrierEndpoint.Handle(env.Server, d.emitBarrier)
	committingEndpoint.Handle(env.Server, func(ctx context.Context, xids []uint64) ([]uint64, error) {
		return listPossibleCommits(ctx, controlPool, xids)
	})
	exportEndpoint.Handle(env.Server, d.handleExport)
	leaseEndpoint.Handle(env.Server, d.handleLease)
	readEndpoint.Handle(env.Server, d.handleRead)
	claimEndpoint.Handle(env.Server, newDirectory().claimChunks)
	return d, nil
}

// Run closes the donor's connections when ctx ends.
func (d *Donor) Run(ctx context.Context) error {
	<-ctx.Done()
	d.endLifetime()
	d.controlPool.Close()
	d.readPool.Close()
	for _, server := range d.standbys {
		server.pool.Close()
	}
	return nil
}

func (d *Donor) emitBarrier(ctx context.Context, request barrierRequest) (result barrier, err error) {
	if err := checkIsPrimary(ctx, d.controlPool); err != nil {
		return result, err
	}
	if request.AnnouncesReads && d.hasher != nil {
		d.hasher.ExpectReads()
	}
	head, err := d.logClient.GetHead(ctx)
	if err != nil {
		return result, err
	}
	var tables []sourceTable
	if request.DescribesTables {
		if tables, err = d.describeTables(ctx); err != nil {
			return result, err
		}
	}
	emit := func(ctx context.Context, marker change.Marker) error {
		d.governor.RecordOwnTransaction()
		return control.EmitMarker(ctx, d.controlPool, marker)
	}
	position, err := d.logClient.LogMarker(ctx, control.NewMarker(change.MarkerBarrier, nil), markerTimeout, emit)
	if err != nil {
		return result, fmt.Errorf("wait for the log to reach a barrier marker: %w", err)
	}
	result, err = d.completeBarrier(ctx, barrier{Generation: head.Generation, Position: position})
	result.Tables = tables
	return result, err
}

// completeBarrier adds the snapshot to logged. If a later marker has overtaken it, that barrier serves instead.
func (d *Donor) completeBarrier(ctx context.Context, logged barrier) (_ barrier, err error) {
	d.barrierMutex.Lock()
	defer d.barrierMutex.Unlock()
	if d.latestBarrier.Position > logged.Position && d.latestBarrier.Generation >= logged.Generation {
		return d.latestBarrier, nil
	}
	// A snapshot lists no transaction above the highest that has ended.
	d.governor.RecordOwnTransaction()
	if _, err := d.controlPool.Exec(ctx, "SELECT pg_current_xact_id()"); err != nil {
		return logged, fmt.Errorf("assign a transaction ID: %w", err)
	}
	if logged.Snapshot, err = snapshot.ReadCurrent(ctx, d.controlPool); err == nil {
		d.latestBarrier = logged
	}
	return logged, err
}

func (d *Donor) getLatestBarrierPosition() change.Position {
	d.barrierMutex.Lock()
	defer d.barrierMutex.Unlock()
	return d.latestBarrier.Position
}

func (d *Donor) describeTables(ctx context.Context) ([]sourceTable, error) {
	tables, err := catalog.LoadTables(ctx, d.controlPool, d.env.Config.Schema.Exclude)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(tables))
	for index, table := range tables {
		names[index] = table.Name.SQL()
	}
	// The versions come first: if a file changes afterwards, reads of its table are refused.
	versions, err := readVersions(ctx, d.controlPool, names)
	if err != nil {
		return nil, err
	}
	if err := catalog.MeasureSizes(ctx, d.controlPool, tables); err != nil {
		return nil, err
	}
	var described []sourceTable
	var next sourceTable
	rows, _ := d.controlPool.Query(ctx, storageQuery, names)
	_, err = pgx.ForEachRow(rows, []any{&next.File, &next.HeapBytes, &next.SecondaryIndexCount, &next.NeedsOrder}, func() error {
		table := tables[len(described)]
		next.Name, next.Version, next.SizeBytes, next.PageCount = table.Name, versions[len(described)], table.SizeBytes, table.PageCount
		next.HasCompressibleIndex, next.HasUserCode = table.HasCompressibleIndex, table.HasUserCode
		described = append(described, next)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the files and indexes of the tables: %w", err)
	}
	return described, nil
}

func readVersions(ctx context.Context, querier postgres.Querier, quotedNames []string) ([]string, error) {
	rows, _ := querier.Query(ctx, versionsQuery, dialect.Adapter, quotedNames)
	versions, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("read table versions: %w", err)
	}
	return versions, nil
}

func checkIsPrimary(ctx context.Context, querier postgres.Querier) error {
	row, err := control.ReadPosition(ctx, querier)
	if err == nil && row.State != control.StatePrimary {
		return rpc.Errorf(rpc.CodeUnavailable, "this copy is in state %s, not %s", row.State, control.StatePrimary)
	}
	return err
}

func checkVersion(ctx context.Context, querier postgres.Querier, table *catalog.Table, expectedVersion string) error {
	versions, err := readVersions(ctx, querier, []string{table.Name.SQL()})
	if err != nil {
		return err
	}
	if versions[0] != expectedVersion {
		return rpc.Errorf(rpc.CodeRefused,
			"table %s was altered or truncated after the position of the requesting copy", table.Name)
	}
	return checkIsPrimary(ctx, querier)
}
