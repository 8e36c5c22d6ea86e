package preflight

import (
	"context"
	_ "embed"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	minMajorVersion = int(dialect.Oldest)
	maxMajorVersion = int(dialect.Newest)

	// walSampleDuration is the interval over which the primary's WAL rate is measured.
	walSampleDuration = 200 * time.Millisecond
)

//go:embed sql/facts.sql
var factsSQL string

// Facts are the properties of one database that Compare and the estimates need.
type Facts struct {
	MajorVersion int    `json:"major_version"`
	Encoding     string `json:"encoding"`
	// Instance is equal for two connections to one database of one running server.
	Instance string `json:"instance"`
	// IsInstalled is true if the database has lagproof's objects, and they are its own.
	IsInstalled    bool `json:"is_installed"`
	IsStandby      bool `json:"is_standby"`
	CanCreateRoles bool `json:"can_create_roles"`

	// Roles holds every role, OwnerRoles those that own an object in the database, and UsableRoles
	// those whose privileges the session has.
	Roles       []string `json:"roles"`
	OwnerRoles  []string `json:"owner_roles"`
	UsableRoles []string `json:"usable_roles"`
	// LoginRoles holds the roles that can log in, except superusers and the session's own.
	LoginRoles []string `json:"login_roles"`
	// Superusers holds the superusers other than the session's own role.
	Superusers  []string `json:"superusers"`
	IsSuperuser bool     `json:"is_superuser"`
	// SuperuserObjects are the objects that PostgreSQL lets only a superuser create.
	SuperuserObjects []string `json:"superuser_objects,omitempty"`

	// ExtensionSchemas maps each extension that the database has to its schema.
	ExtensionSchemas    map[string]string `json:"extension_schemas"`
	AvailableExtensions []string          `json:"available_extensions"`
	UsedCollations      []string          `json:"used_collations"`
	AvailableCollations []string          `json:"available_collations"`
	// TextHashPartitions are the partitions by a hash of text. They are listed on the primary only.
	TextHashPartitions []string `json:"text_hash_partitions,omitempty"`
	// Libraries is the result of catalog.LibrariesSQL.
	Libraries []string `json:"libraries,omitempty"`

	// RelationCount counts the application's tables, indexes, sequences and views. LockCapacity is the
	// number of locks that the server guarantees to hold at once.
	RelationCount int `json:"relation_count"`
	LockCapacity  int `json:"lock_capacity"`

	Capacity     Capacity         `json:"capacity"`
	Features     Features         `json:"features"`
	LargeObjects LargeObjectFacts `json:"large_objects"`

	// WALKeepBytes is the wal_keep_size after a failover, or nil if no failover loses the slots.
	WALKeepBytes *int64 `json:"wal_keep_bytes,omitempty"`

	// Volume is measured on the primary only.
	Volume Volume `json:"volume"`
}

// Volume is the amount of data to migrate.
type Volume struct {
	TableCount int   `json:"table_count"`
	RowCount   int64 `json:"row_count"`
	TableBytes int64 `json:"table_bytes"`
	IndexBytes int64 `json:"index_bytes"`
	// DigestIndexBytes is the estimated size of one agent's digest index.
	DigestIndexBytes  int64 `json:"digest_index_bytes"`
	WALBytesPerSecond int64 `json:"wal_bytes_per_second"`
}

// Sizes that the estimates assume.
const (
	digestEntryBytes  = 64
	columnDigestBytes = 16
	// unanalyzedRowBytes is the row size of a table without statistics.
	unanalyzedRowBytes = 200
)

func loadFacts(ctx context.Context, querier postgres.Querier, options Options) (facts Facts, err error) {
	if err := querier.QueryRow(ctx, catalog.ExpandSQL(factsSQL)).Scan(&facts); err != nil {
		return facts, err
	}
	if options.isInherited {
		facts.IsInstalled = false
	}
	if facts.MajorVersion < minMajorVersion {
		return facts, nil
	}
	if err := querier.QueryRow(
		ctx, capacitySQL, postgres.ApplicationNamePrefix, control.SlotPrefix,
	).Scan(&facts.Capacity); err != nil {
		return facts, err
	}
	if err := querier.QueryRow(ctx, "SELECT ARRAY("+catalog.LibrariesSQL+")").Scan(&facts.Libraries); err != nil {
		return facts, err
	}
	if facts.Features, err = loadFeatures(ctx, querier, options, facts); err != nil || !options.IsPrimary {
		return facts, err
	}
	if facts.TextHashPartitions, err = listTextHashPartitions(ctx, querier, options.Schema.Exclude); err != nil {
		return facts, err
	}
	facts.Volume, err = measureVolume(ctx, querier, options.Schema.Exclude)
	return facts, err
}

func measureVolume(ctx context.Context, querier postgres.Querier, exclusions []string) (volume Volume, err error) {
	if volume.WALBytesPerSecond, err = measureWALRate(ctx, querier); err != nil {
		return volume, err
	}
	tables, err := catalog.LoadTables(ctx, querier, exclusions)
	if err != nil {
		return volume, err
	}
	if err := catalog.MeasureSizes(ctx, querier, tables); err != nil {
		return volume, err
	}
	var oids []uint32
	for _, table := range tables {
		volume.addTable(table)
		oids = append(oids, table.OID)
	}
	err = querier.QueryRow(
		ctx, "SELECT coalesce(sum(pg_indexes_size(oid)), 0)::bigint FROM unnest($1::oid[]) AS oid", oids,
	).Scan(&volume.IndexBytes)
	return volume, err
}

func (v *Volume) addTable(table *catalog.Table) {
	rowCount := table.EstimatedRowCount
	if rowCount == 0 && table.PageCount > 0 {
		rowCount = table.SizeBytes / unanalyzedRowBytes
	}
	v.TableCount++
	v.RowCount += rowCount
	v.TableBytes += table.SizeBytes
	v.DigestIndexBytes += rowCount * digestEntryBytes
	for _, column := range table.Columns {
		if column.IsVariableLength {
			v.DigestIndexBytes += rowCount * columnDigestBytes
		}
	}
}

func measureWALRate(ctx context.Context, querier postgres.Querier) (int64, error) {
	const query = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint"
	var startOffset, endOffset int64
	startTime := time.Now()
	if err := querier.QueryRow(ctx, query).Scan(&startOffset); err != nil {
		return 0, err
	}
	if err := host.Sleep(ctx, walSampleDuration); err != nil {
		return 0, err
	}
	err := querier.QueryRow(ctx, query).Scan(&endOffset)
	return int64(float64(endOffset-startOffset) / time.Since(startTime).Seconds()), err
}
