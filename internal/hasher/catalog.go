package hasher

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/catalog"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/digestindex"
	"lagproof.dev/lagproof/internal/postgres"
	"lagproof.dev/lagproof/internal/snapshot"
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
	timeline, catalogVersion string
	timelineID               int32
}

func probeServer(ctx context.Context, pool *pgxpool.Pool) (serverProbe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probe serverProbe
	var snapshotText string
	var laterXIDCount uint64
	err := pool.QueryRow(ctx, probeSQL).Scan(&snapshotText, (*uint64)(&probe.insertLSN), &laterXIDCount,
		&probe.serverStartTime, &probe.databaseOID, &probe.timeline, &probe.catalogVersion)
	if err != nil {
		pool.Reset()
		return probe, fmt.Errorf("read the catalog version: %w", err)
	}
	if probe.snapshot, err = snapshot.Parse(snapshotText); err != nil {
		return probe, err
	}
	timelineID, err := strconv.ParseInt(probe.timeline, 16, 32)
	probe.nextXID, probe.timelineID = probe.snapshot.XMax+laterXIDCount, int32(timelineID)
	return probe, err
}

// fingerprintCache avoids the expensive fingerprint query while no catalog row changes.
type fingerprintCache struct {
	timeline string
	// version was read before fingerprints. It is empty before the first refresh.
	version      string
	fingerprints []catalog.Fingerprint
}

// refresh brings the fingerprints up to date, and returns a probe that is no later than they are.
func (c *fingerprintCache) refresh(ctx context.Context, pool *pgxpool.Pool, exclusions []string) (serverProbe, error) {
	probe, err := probeServer(ctx, pool)
	if err != nil {
		return serverProbe{}, err
	}
	if probe.timeline != c.timeline {
		return serverProbe{}, errFailover
	}
	if probe.catalogVersion != c.version {
		fingerprints, err := catalog.LoadFingerprints(ctx, pool, exclusions)
		if err != nil {
			return serverProbe{}, err
		}
		c.version, c.fingerprints = probe.catalogVersion, fingerprints
	}
	return probe, nil
}

// followCatalog reconciles the tables of the index with the catalog at once, and again whenever the index asks.
func (s *Service) followCatalog(ctx context.Context, index *digestindex.Index) error {
	for {
		if err := s.reconcileTables(ctx, index); err != nil {
			return err
		}
		select {
		case <-index.GetCatalogSignal():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Service) reconcileTables(ctx context.Context, index *digestindex.Index) error {
	var definitions []*digestindex.Definition
	var catalogSnapshot snapshot.Snapshot
	readCatalog := func(transaction pgx.Tx) (err error) {
		if catalogSnapshot, err = snapshot.ReadCurrent(ctx, transaction); err == nil {
			definitions, err = loadDefinitions(ctx, transaction, s.env.Config.Schema.Exclude)
		}
		return err
	}
	barrier := s.NewBarrier()
	defer barrier.Close()
	err := s.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, readCatalog); err != nil {
			return err
		}
		return barrier.Emit(ctx, conn)
	})
	if err == nil {
		err = barrier.Wait(ctx)
	}
	if err != nil {
		return err
	}
	return index.ReconcileTables(definitions, catalogSnapshot)
}

func loadDefinitions(ctx context.Context, querier postgres.Querier, exclusions []string) ([]*digestindex.Definition, error) {
	tables, err := catalog.LoadTables(ctx, querier, exclusions)
	if err != nil {
		return nil, err
	}
	fingerprints, err := catalog.LoadFingerprints(ctx, querier, exclusions)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(tables, fingerprints, func(table *catalog.Table, fingerprint catalog.Fingerprint) bool { return table.OID == fingerprint.OID }) {
		return nil, errors.New("the tables and the fingerprints of one snapshot do not correspond")
	}
	expressions, err := catalog.LoadGenerationExpressions(ctx, querier, tables)
	if err != nil {
		return nil, err
	}
	definitions := make([]*digestindex.Definition, len(tables))
	for index, table := range tables {
		definitions[index] = &digestindex.Definition{Catalog: table, Fingerprint: fingerprints[index], GenerationExpressions: expressions[table.OID]}
	}
	return definitions, nil
}
