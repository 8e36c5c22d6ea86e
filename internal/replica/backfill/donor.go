package backfill

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/schema/control"
)

// samplePageCount is the number of pages from which the row count of a table without current statistics is estimated.
const samplePageCount = 64

const markerTimeout = time.Minute

// versionsQuery returns the sourceTable.Version of each named table. It covers the versions of the catalog rows that
// define the table's columns, indexes and constraints, and so also changes with statements that undo each other.
// Enum labels and the attributes of composite types count for every table, because they determine the text form of
// stored values.
const versionsQuery = `
	SELECT encode(sha256(convert_to((
		oid, relfilenode, relreplident, (SELECT xmin FROM lagproof.replica_identity WHERE table_oid = pg_class.oid),
		ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 ORDER BY attnum),
		ARRAY(SELECT xmin FROM pg_index WHERE indrelid = pg_class.oid AND (indisunique OR indisexclusion) ORDER BY indexrelid),
		ARRAY(SELECT xmin FROM pg_constraint WHERE conrelid = pg_class.oid ORDER BY oid),
		(SELECT sum(hashtextextended((oid, enumlabel)::text, 0)) FROM pg_enum),
		(SELECT sum(hashtextextended((attrelid, attnum, atttypid)::text, 0))
		 FROM pg_class AS composite JOIN pg_attribute ON attrelid = composite.oid WHERE composite.relkind = 'c')
	)::text, 'UTF8')), 'hex')
	FROM unnest($1::text[]) WITH ORDINALITY AS requested (table_name, ordinal) LEFT JOIN pg_class ON oid = to_regclass(table_name)
	ORDER BY ordinal`

// Donor serves the rows of the primary to the copies that are being loaded.
type Donor struct {
	env       *host.Environment
	logClient *changelog.Client
	// controlPool is separate from readPool, so that planning never waits for a chunk.
	controlPool, readPool *pgxpool.Pool
	pacer                 *readPacer
	standbys              []*standby
	// unpacedRead is held by the one read that bypasses pacer.
	unpacedRead              sync.Mutex
	sentBytes, standbyChunks prometheus.Counter
}

// NewDonor registers the endpoints of the donor and the relay. Every agent has both; a donor refuses calls unless its
// copy is the primary.
func NewDonor(
	env *host.Environment, logClient *changelog.Client, governor *throttle.Governor, timeouts StandbyTimeouts,
) (*Donor, error) {
	targetCount := max(len(env.Config.Sites)-1, 1)
	controlPool, err := postgres.NewPool(env.GetDatabase(), "copy planner", targetCount)
	if err != nil {
		return nil, err
	}
	readPool, err := postgres.NewPool(env.GetDatabase(), "copy reader", targetCount*(env.Config.Copy.Workers+1))
	if err != nil {
		return nil, err
	}
	d := &Donor{
		env: env, logClient: logClient, controlPool: controlPool, readPool: readPool, pacer: newReadPacer(governor),
	}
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
	snapshotEndpoint.Handle(env.Server, func(ctx context.Context, _ rpc.Empty) (snapshot.Snapshot, error) {
		return snapshot.ReadCurrent(ctx, controlPool)
	})
	planEndpoint.Handle(env.Server, d.planChunks)
	readEndpoint.Handle(env.Server, d.handleRead)
	registerRelay(env)
	return d, nil
}

// Run closes the donor's connections when ctx ends.
func (d *Donor) Run(ctx context.Context) error {
	<-ctx.Done()
	d.controlPool.Close()
	d.readPool.Close()
	for _, server := range d.standbys {
		server.pool.Close()
	}
	return nil
}

func (d *Donor) emitBarrier(ctx context.Context, _ rpc.Empty) (result barrier, err error) {
	if err := checkIsPrimary(ctx, d.controlPool); err != nil {
		return result, err
	}
	head, err := d.logClient.GetHead(ctx)
	if err != nil {
		return result, err
	}
	result.Generation = head.Generation
	if result.Tables, err = d.describeTables(ctx); err != nil {
		return result, err
	}
	marker := control.NewMarker(change.MarkerBarrier, nil)
	emit := func(ctx context.Context, marker change.Marker) error {
		return control.EmitMarker(ctx, d.controlPool, marker)
	}
	if result.Position, err = d.logClient.LogMarker(ctx, marker, markerTimeout, emit); err != nil {
		return result, fmt.Errorf("wait for the log to reach a barrier marker: %w", err)
	}
	result.Snapshot, err = snapshot.ReadCurrent(ctx, d.controlPool)
	return result, err
}

func (d *Donor) describeTables(ctx context.Context) ([]sourceTable, error) {
	tables, err := catalog.LoadTables(ctx, d.controlPool, d.env.Config.Schema.Exclude)
	if err != nil {
		return nil, err
	}
	names, analyzedPageCounts := make([]string, len(tables)), make([]int64, len(tables))
	for index, table := range tables {
		names[index], analyzedPageCounts[index] = table.Name.SQL(), table.PageCount
	}
	if err := catalog.MeasureSizes(ctx, d.controlPool, tables); err != nil {
		return nil, err
	}
	versions, err := readVersions(ctx, d.controlPool, names)
	if err != nil {
		return nil, err
	}
	described := make([]sourceTable, len(tables))
	for index, table := range tables {
		if table.SizeBytes > d.getMinChunkSize() && table.PageCount > 2*analyzedPageCounts[index] {
			fraction := min(samplePageCount/float64(table.PageCount), 1)
			query := fmt.Sprintf("SELECT (count(*) / %g)::bigint FROM ONLY %s TABLESAMPLE SYSTEM (%g) REPEATABLE (0)",
				fraction, names[index], 100*fraction)
			err := d.controlPool.QueryRow(ctx,
				tablesql.FormatOwnerQuery(table, query, 0, "bigint")).Scan(&table.EstimatedRowCount)
			if err != nil {
				return nil, fmt.Errorf("estimate the row count of table %s: %w", table.Name, err)
			}
		}
		described[index] = sourceTable{
			Name: table.Name, Version: versions[index], EstimatedRowCount: table.EstimatedRowCount,
			SizeBytes:            table.SizeBytes,
			HasCompressibleIndex: table.HasCompressibleIndex,
		}
	}
	return described, nil
}

func (d *Donor) getMinChunkSize() int64 {
	return min(minChunkSize, int64(d.env.Config.Copy.ChunkSize))
}

func readVersions(ctx context.Context, querier postgres.Querier, quotedNames []string) ([]string, error) {
	rows, _ := querier.Query(ctx, versionsQuery, quotedNames)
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

func (d *Donor) planChunks(ctx context.Context, request planRequest) (ranges []snapshot.Range, err error) {
	err = d.controlPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		ranges = request.collectRanges(func(rest snapshot.Range) (snapshot.Range, bool) {
			rest, err = planRange(ctx, conn.Conn(), request, rest)
			return rest, err == nil
		})
		return cmp.Or(checkVersion(ctx, conn, request.Table, request.Version), err)
	})
	return ranges, err
}

func planRange(ctx context.Context, conn *pgx.Conn, request planRequest, rest snapshot.Range) (snapshot.Range, error) {
	if !rest.IsLast() {
		return snapshot.PlanChunk(ctx, conn, request.Table, rest, request.RowCount)
	}
	lastKey, err := snapshot.FindLastKey(ctx, conn, request.Table, rest)
	if lastKey != nil {
		rest.After = lastKey
	}
	return rest, err
}
