package hasher

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// probeTimeout ends the wait for a frozen server, whose kernel still answers TCP keepalives.
const probeTimeout = 10 * time.Second

// errFailover makes the hasher reopen the index, which also ends the scrub's reads of the old server.
var errFailover = errors.New("PostgreSQL has failed over to another server")

//go:embed probe.sql
var probeSQL string

// serverProbe is the result of probeSQL.
type serverProbe struct {
	snapshot snapshot.Snapshot
	// insertLSN was read after the snapshot was taken, and nextXID, the first unassigned ID, after insertLSN.
	insertLSN       change.LSN
	nextXID         uint64
	serverStartTime time.Time
	databaseOID     uint32
	// timeline is timelineID in hexadecimal.
	timeline   string
	timelineID int32
}

func probeServer(ctx context.Context, pool *pgxpool.Pool) (serverProbe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probe serverProbe
	var snapshotText string
	var laterXIDCount uint64
	err := pool.QueryRow(ctx, probeSQL).Scan(&snapshotText, (*uint64)(&probe.insertLSN), &laterXIDCount,
		&probe.serverStartTime, &probe.databaseOID, &probe.timeline)
	if err != nil {
		pool.Reset()
		return probe, fmt.Errorf("read the snapshot and the timeline: %w", err)
	}
	if probe.snapshot, err = snapshot.Parse(snapshotText); err != nil {
		return probe, err
	}
	timelineID, err := strconv.ParseInt(probe.timeline, 16, 32)
	probe.nextXID, probe.timelineID = probe.snapshot.XMax+laterXIDCount, int32(timelineID)
	return probe, err
}

// catalogReader reads the catalog of one timeline.
type catalogReader struct {
	timeline string
	cache    catalog.FingerprintCache
}

func (s *Service) newCatalogReader(timeline string) *catalogReader {
	exclusions := s.env.Config.Schema.Exclude
	return &catalogReader{timeline: timeline, cache: catalog.FingerprintCache{Pool: s.pool, Exclusions: exclusions}}
}

// read is catalog.FingerprintCache.Read.
func (r *catalogReader) read(
	ctx context.Context, use func(context.Context, pgx.Tx, []catalog.Fingerprint) error,
) error {
	// The read of many changed tables is slow, so it has no timeout. Further probes detect a frozen server.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for host.Sleep(ctx, probeTimeout) == nil {
			if _, err := r.probeTimeline(ctx); err != nil {
				cancel(err)
			}
		}
	}()
	err := r.cache.Read(ctx, func(transaction pgx.Tx, fingerprints []catalog.Fingerprint) error {
		return use(ctx, transaction, fingerprints)
	})
	return cmp.Or(context.Cause(ctx), err)
}

func (r *catalogReader) probeTimeline(ctx context.Context) (serverProbe, error) {
	probe, err := probeServer(ctx, r.cache.Pool)
	if err == nil && probe.timeline != r.timeline {
		err = errFailover
	}
	return probe, err
}

// followCatalog reconciles the tables of the index with the catalog at once, and again whenever the index asks.
func (s *Service) followCatalog(ctx context.Context, index *digestindex.Index, reader *catalogReader) error {
	for {
		if err := s.reconcileTables(ctx, index, reader); err != nil {
			return err
		}
		select {
		case <-index.GetCatalogSignal():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Service) reconcileTables(ctx context.Context, index *digestindex.Index, reader *catalogReader) error {
	var definitions []*digestindex.Definition
	var catalogSnapshot snapshot.Snapshot
	barrier := s.NewBarrier()
	defer barrier.Close()
	err := reader.read(ctx, func(ctx context.Context, transaction pgx.Tx, fingerprints []catalog.Fingerprint) (err error) {
		if catalogSnapshot, err = snapshot.ReadCurrent(ctx, transaction); err != nil {
			return err
		}
		definitions = index.FindDefinitions(fingerprints)
		if err := loadMissingDefinitions(ctx, transaction, fingerprints, definitions); err != nil {
			return err
		}
		return barrier.Emit(ctx, transaction)
	})
	if err == nil {
		err = barrier.Wait(ctx)
	}
	if err != nil {
		return err
	}
	return index.ReconcileTables(definitions, catalogSnapshot)
}

// loadMissingDefinitions replaces each nil element of definitions, which corresponds to fingerprints by index.
func loadMissingDefinitions(
	ctx context.Context, querier postgres.Querier, fingerprints []catalog.Fingerprint,
	definitions []*digestindex.Definition,
) error {
	missingIndexes := map[uint32]int{}
	for index, definition := range definitions {
		if definition == nil {
			missingIndexes[fingerprints[index].OID] = index
		}
	}
	if len(missingIndexes) == 0 {
		return nil
	}
	oids := slices.Collect(maps.Keys(missingIndexes))
	tables, err := catalog.LoadTablesByOID(ctx, querier, oids)
	if err != nil {
		return err
	}
	if len(tables) != len(missingIndexes) {
		return errors.New("the tables and the fingerprints of one snapshot do not correspond")
	}
	missingValues, err := catalog.LoadMissingValues(ctx, querier, oids)
	if err != nil {
		return err
	}
	unstableColumns, err := catalog.LoadUnstableColumns(ctx, querier, oids)
	if err != nil {
		return err
	}
	nameColumns, err := catalog.LoadNameColumns(ctx, querier, oids)
	if err != nil {
		return err
	}
	expressions, err := catalog.LoadGenerationExpressions(ctx, querier, tables)
	for _, table := range tables {
		index := missingIndexes[table.OID]
		definitions[index] = &digestindex.Definition{
			Catalog: table, Fingerprint: fingerprints[index], GenerationExpressions: expressions[table.OID],
			MissingValues: missingValues[table.OID], UnstableColumns: unstableColumns[table.OID],
			NameColumns: nameColumns[table.OID],
		}
	}
	return err
}
