package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

const attributesSQL = "SELECT jsonb_agg(" + walscan.AttributeSQL + ` ORDER BY attnum)
	FROM pg_attribute WHERE attrelid = $1 AND attnum > 0`

// formerFilesSQL selects those of the files $2 that the table with OID $1 has had. The first file of a table is named after its OID.
const formerFilesSQL = `
	SELECT ARRAY(SELECT unnest($2::oid[]) INTERSECT (
		SELECT $1::oid UNION SELECT (payload -> 'former_files' ->> $1::oid::text)::oid FROM lagproof.ddl_history))`

// newFilesSQL selects those of the files $2 that an ALTER TABLE has created for the table with OID $1.
const newFilesSQL = `
	SELECT ARRAY(SELECT unnest($2::oid[]) INTERSECT SELECT (payload -> 'new_files' ->> $1::oid::text)::oid FROM lagproof.ddl_history)`

// addFormerFiles appends to fileNodes the files that gap has replaced by them, if filesSQL selects them for the table with oid.
func addFormerFiles(
	ctx context.Context, conn *pgx.Conn, gap *walscan.Gap, filesSQL string, oid uint32, fileNodes []uint32,
) ([]uint32, error) {
	replaced := gap.ListReplacedFiles(fileNodes)
	if len(replaced) == 0 {
		return fileNodes, nil
	}
	var formerFiles []uint32
	err := conn.QueryRow(ctx, filesSQL, oid, replaced).Scan(&formerFiles)
	return append(fileNodes, formerFiles...), err
}

// describeRewrite adds to described the keys that the gap wrote before a rewrite of table, which gives every row a new
// xmin. fileNodes are the known files of table, newest first.
func describeRewrite(ctx context.Context, conn *pgx.Conn, gap *walscan.Gap,
	table *catalog.Table, fileNodes []uint32, described *tableEvidence) error {
	altered := described.altered
	described.updatedKeys = map[string]bool{}
	if altered.IsRekeyed {
		// A key in the WAL can now belong to another row.
		described.removedKeys, described.isComplete = nil, false
	}
	if len(described.fillers.XIDs) == 0 || len(table.KeyColumns) == 0 || altered.IsRekeyed {
		return nil
	}
	var attributes []walscan.Attribute
	if err := conn.QueryRow(ctx, attributesSQL, table.OID).Scan(&attributes); err != nil {
		return err
	}
	formerTable, formerAttributes := *table, slices.Clone(attributes)
	formerTable.Columns = slices.Clone(table.Columns)
	for _, former := range altered.FormerAttributes {
		if index := slices.IndexFunc(attributes, func(a walscan.Attribute) bool { return a.Name == former.Name }); index >= 0 {
			formerAttributes[index] = former
		}
		if index := slices.IndexFunc(table.Columns, func(c catalog.Column) bool { return c.Name == former.Name }); index >= 0 {
			formerTable.Columns[index].TypeOID, formerTable.Columns[index].IsVariableLength = former.TypeOID, former.Length < 0
		}
	}
	for _, fileNode := range fileNodes {
		fileTable, fileAttributes, writes := table, attributes, gap.Writes[fileNode]
		if !gap.FollowsFill(fileNode) {
			fileTable, fileAttributes = &formerTable, formerAttributes
		}
		maps.Copy(described.removedKeys, newKeySet(writes.DecodeKeys(fileTable)))
		maps.Copy(described.updatedKeys, newKeySet(writes.DecodeUpdatedKeys(fileAttributes, table.KeyColumns)))
	}
	return nil
}
