package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Fingerprint holds the properties of a Table whose change can alter or hide rows without a row event.
// It is comparable.
type Fingerprint struct {
	Name change.TableName `json:"name"`
	// OID and FileNode are local to one copy. FileNode changes with every rewrite and TRUNCATE.
	OID      uint32 `json:"oid"`
	FileNode uint32 `json:"file_node"`
	// AttributeHash is local too. It changes when a column is replaced by another of the same name and type,
	// and with any change of a column's enum or composite type or of a function that generates it, even one that is
	// undone. It covers the value that a column has in the rows that are older than it.
	// In a small table with a regclass or similar column, it changes with the name of any object.
	AttributeHash int64 `json:"attribute_hash"`
	// AttributeVersion is local, and changes with any alteration of a column.
	AttributeVersion int64 `json:"attribute_version"`
	// ColumnVersions has a hash like AttributeHash of each column but not its name, in attribute order. AttributeCount
	// includes the dropped columns. The first release stored neither.
	ColumnVersions string `json:"column_versions,omitempty"`
	AttributeCount int    `json:"attribute_count,omitempty"`
	// KeyVersion is local. It changes when the key of a table with REPLICA IDENTITY FULL is dropped and added again,
	// which its row events do not show. Earlier releases did not store it.
	KeyVersion string `json:"key_version,omitempty"`
	// RenameCounts is local. It is empty unless the table has a regclass or similar column. Earlier releases did not
	// store it.
	RenameCounts RenameCounts `json:"rename_counts,omitempty"`
	// PublicationVersion is local, and changes when the table joins the publication or that is altered.
	PublicationVersion string `json:"publication_version"`
	// SchemaDigest covers the columns (in any order), their types' definitions, the functions that generated
	// columns may call, the key, the parents and the partition bound.
	// It is equal on copies with the same definition, across server versions.
	SchemaDigest string `json:"schema_digest"`
	// IsPublished is true if the publication sends every operation, row and column of the table.
	IsPublished bool `json:"is_published"`
	// IsFenced is also true while the fence is pending, which blocks a cutover but no verdict.
	IsFenced bool `json:"is_fenced"`
	// IsLoading is true if LoadPublicationName sends every change of the table but its inserts.
	IsLoading bool `json:"is_loading,omitempty"`
}

// LoadFingerprints returns the fingerprints of the migrated tables in name order. It locks no table.
func LoadFingerprints(ctx context.Context, querier postgres.Querier, exclusions []string) ([]Fingerprint, error) {
	return queryFingerprints(ctx, querier, exclusions, nil)
}

// queryFingerprints reads every table if oids is nil.
func queryFingerprints(
	ctx context.Context, querier postgres.Querier, exclusions []string, oids []uint32,
) ([]Fingerprint, error) {
	if oids != nil && len(oids) == 0 {
		return nil, nil
	}
	rows, _ := querier.Query(ctx, fingerprintsQuery, dialect.Adapter, oids)
	dependsOnRenames := map[uint32]bool{}
	fingerprints, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (fingerprint Fingerprint, err error) {
		var isDependent bool
		err = row.Scan(&fingerprint.Name.Schema, &fingerprint.Name.Table, &fingerprint.OID, &fingerprint.FileNode,
			&fingerprint.AttributeHash, &fingerprint.AttributeVersion, &fingerprint.PublicationVersion,
			&fingerprint.SchemaDigest, &fingerprint.IsPublished, &fingerprint.IsFenced, &fingerprint.IsLoading,
			&fingerprint.ColumnVersions, &fingerprint.AttributeCount, &fingerprint.KeyVersion, &isDependent)
		if isDependent {
			dependsOnRenames[fingerprint.OID] = true
		}
		return fingerprint, err
	})
	if err != nil {
		return nil, fmt.Errorf("read table fingerprints: %w", err)
	}
	if err := markPendingFences(ctx, querier, fingerprints); err != nil {
		return nil, err
	}
	if len(dependsOnRenames) > 0 {
		renameCounts, err := countRenames(ctx, querier)
		if err != nil {
			return nil, fmt.Errorf("count the renames in lagproof.ddl_history: %w", err)
		}
		for index := range fingerprints {
			if fingerprint := &fingerprints[index]; dependsOnRenames[fingerprint.OID] {
				fingerprint.RenameCounts = renameCounts
			}
		}
	}
	return RemoveExcluded(ctx, querier, exclusions, fingerprints, func(table Fingerprint) change.TableName { return table.Name })
}
