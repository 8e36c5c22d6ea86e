package catalog

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

var (
	//go:embed sql/catalog_version.sql
	catalogVersionSQL string
	//go:embed sql/table_versions.sql
	tableVersionsSQL string

	catalogVersionQuery = formatCatalogVersionQuery("pg_class", "pg_attribute", "pg_index", "pg_type",
		"pg_attrdef", "pg_proc",
		"pg_operator", "pg_cast", "pg_enum", "pg_namespace", "pg_inherits", "pg_trigger",
		"pg_publication", "pg_publication_rel", "pg_ts_config", "pg_ts_dict", "pg_collation")
	tableVersionsQuery = WithUserTables(typeDefinitionsSQL + tableVersionsSQL)
)

func formatCatalogVersionQuery(catalogNames ...string) string {
	var sums []string
	for _, name := range catalogNames {
		// The rows of initdb's bootstrap have the maximum age in every transaction.
		sums = append(sums, "SELECT count(*), sum(age(xmin)) FROM "+name+" WHERE age(xmin) < 2147483647")
	}
	return strings.Replace(catalogVersionSQL, "{{catalog_sums}}", strings.Join(sums, " UNION ALL "), 1)
}

// FingerprintCache reads again only the fingerprints whose catalog rows have changed. It serves one timeline of
// one database, and is safe for concurrent use. See journal/decisions/catalog-fingerprint.md.
type FingerprintCache struct {
	Pool *pgxpool.Pool
	// Exclusions is schema.exclude.
	Exclusions []string

	// The fields below describe one snapshot.
	mutex          sync.Mutex
	catalogVersion string
	tableVersions  map[uint32]string
	fingerprints   []Fingerprint
}

// Read calls use with a new REPEATABLE READ transaction and the fingerprints of its snapshot, which use must not
// modify.
func (c *FingerprintCache) Read(ctx context.Context, use func(pgx.Tx, []Fingerprint) error) error {
	options := pgx.TxOptions{BeginQuery: `BEGIN ISOLATION LEVEL REPEATABLE READ;
		SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL plan_cache_mode = force_custom_plan;
		SET LOCAL work_mem = '32MB'`}
	return pgx.BeginTxFunc(ctx, c.Pool, options, func(transaction pgx.Tx) error {
		fingerprints, err := c.refresh(ctx, transaction)
		if err != nil {
			return err
		}
		return use(transaction, fingerprints)
	})
}

func (c *FingerprintCache) refresh(ctx context.Context, transaction pgx.Tx) ([]Fingerprint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var catalogVersion string
	if err := transaction.QueryRow(ctx, catalogVersionQuery).Scan(&catalogVersion); err != nil {
		return nil, fmt.Errorf("read the catalog version: %w", err)
	}
	if catalogVersion == c.catalogVersion {
		return c.fingerprints, nil
	}
	versions, err := readTableVersions(ctx, transaction)
	if err != nil {
		return nil, err
	}
	hasChanged := func(oid uint32) bool { return versions[oid] == "" || versions[oid] != c.tableVersions[oid] }
	changedOIDs := []uint32{}
	for oid := range versions {
		if hasChanged(oid) {
			changedOIDs = append(changedOIDs, oid)
		}
	}
	fingerprints, err := queryFingerprints(ctx, transaction, c.Exclusions, changedOIDs)
	if err != nil {
		return nil, err
	}
	for _, fingerprint := range c.fingerprints {
		if !hasChanged(fingerprint.OID) {
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	slices.SortFunc(fingerprints, func(a, b Fingerprint) int { return a.Name.Compare(b.Name) })
	c.catalogVersion, c.tableVersions, c.fingerprints = catalogVersion, versions, fingerprints
	return fingerprints, nil
}

// readTableVersions returns the result of tableVersionsSQL by OID, with "" for NULL.
func readTableVersions(ctx context.Context, querier postgres.Querier) (map[uint32]string, error) {
	rows, _ := querier.Query(ctx, tableVersionsQuery, dialect.Adapter)
	var oid uint32
	var version []byte
	versions := map[uint32]string{}
	_, err := pgx.ForEachRow(rows, []any{&oid, &version}, func() error {
		versions[oid] = string(version)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read table versions: %w", err)
	}
	return versions, nil
}
