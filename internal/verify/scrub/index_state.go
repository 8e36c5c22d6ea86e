package scrub

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

const indexFileName = "indexes.json"

// amcheckFailurePrefix starts a limitation of which damage is one possible cause.
const amcheckFailurePrefix = "amcheck failed: "

// listIndexesSQL returns the columns of indexDefinition, and locks nothing. The heap scrub reads through each TOAST
// index.
const listIndexesSQL = `
	SELECT indexrelid, index.relfilenode, indexrelid::regclass::text, indrelid, nspname, heap.relname, amname, indisexclusion
	FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid JOIN pg_class AS heap ON heap.oid = indrelid
	JOIN pg_namespace ON pg_namespace.oid = heap.relnamespace JOIN pg_am ON pg_am.oid = index.relam
	WHERE indisvalid AND index.relkind = 'i' AND heap.relpersistence = 'p' AND nspname !~ '^(pg_|(information_schema|lagproof)$)'
		AND ($1::oid = 0 OR indrelid = $1)
	ORDER BY index.oid`

// indexFile identifies one build of an index.
type indexFile struct {
	OID      uint32 `json:"oid"`
	FileNode uint32 `json:"file_node"`
}

// indexDefinition is a row of listIndexesSQL.
type indexDefinition struct {
	indexFile
	// Name is qualified and quoted for SQL.
	Name         string           `json:"-"`
	TableOID     uint32           `json:"-"`
	Table        change.TableName `json:"-"`
	AccessMethod string           `json:"-"`
	IsExclusion  bool             `json:"-"`
}

// indexRecord is what is known about one build of an index.
type indexRecord struct {
	indexDefinition
	// VerifiedAt precedes the last check that found no damage, or the build. It is zero if neither is known.
	VerifiedAt time.Time `json:"verified_at,omitzero"`
	IsDamaged  bool      `json:"is_damaged,omitempty"`

	// attemptTime is the start of the last attempt to check or rebuild the index.
	attemptTime, retryTime time.Time
	// limitation says why the index cannot be checked, and failure why the last attempt had no result.
	limitation, failure string
	// progress is that of an interrupted check.
	progress checkProgress
}

// indexState is the content of indexFileName.
type indexState struct {
	// ListedAt precedes the query that returned Indexes, and therefore the build of any other index.
	ListedAt time.Time     `json:"listed_at,omitzero"`
	Indexes  []indexRecord `json:"indexes"`
	// ListedAsPrimaryAt is the latest ListedAt at which the copy was the primary.
	ListedAsPrimaryAt time.Time `json:"listed_as_primary_at,omitzero"`
	// RebuiltTable is the SQL name of a table on which an interrupted rebuild may have left an invalid index.
	RebuiltTable string `json:"rebuilt_table,omitempty"`
	// HasBoundedMissRate is false in the file of release 63c854af, whose check of a large B-tree missed most damage.
	HasBoundedMissRate bool `json:"has_bounded_miss_rate"`
}

// IndexFinding describes an index that is not confirmed as intact.
type IndexFinding struct {
	Name string `json:"name"`
	// IsDamaged is true also if IsRebuilt.
	IsDamaged bool `json:"is_damaged"`
	IsRebuilt bool `json:"is_rebuilt"`
	// Reason says why the index was not checked, or not rebuilt.
	Reason string `json:"reason,omitempty"`
}

// queryIndexes returns the indexes of the table with tableOID, or of every table if that is 0.
func queryIndexes(ctx context.Context, querier postgres.Querier, tableOID uint32) ([]indexDefinition, error) {
	rows, _ := querier.Query(ctx, listIndexesSQL, pgx.QueryExecModeDescribeExec, tableOID)
	indexes, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (index indexDefinition, err error) {
		err = row.Scan(&index.OID, &index.FileNode, &index.Name, &index.TableOID, &index.Table.Schema,
			&index.Table.Table,
			&index.AccessMethod, &index.IsExclusion)
		return index, err
	})
	if err != nil {
		return nil, fmt.Errorf("list the indexes: %w", err)
	}
	return indexes, nil
}

func (s *Service) listIndexes(ctx context.Context) ([]indexDefinition, error) {
	indexes, err := queryIndexes(ctx, s.pool, 0)
	if err != nil {
		return nil, err
	}
	return catalog.RemoveExcluded(ctx, s.pool, nil, indexes, func(index indexDefinition) change.TableName { return index.Table })
}

// replaceIndexes adopts the result of a query that began at listedAt, and reports whether an index came or went.
func (s *indexState) replaceIndexes(definitions []indexDefinition, listedAt time.Time) (hasChanged bool) {
	recordsByFile := make(map[indexFile]indexRecord, len(s.Indexes))
	for _, record := range s.Indexes {
		recordsByFile[record.indexFile] = record
	}
	hasChanged = s.ListedAt.IsZero() || len(definitions) != len(s.Indexes)
	records := make([]indexRecord, len(definitions))
	for position, definition := range definitions {
		record, isKnown := recordsByFile[definition.indexFile]
		if !isKnown {
			record.VerifiedAt, hasChanged = s.ListedAt, true
		}
		if isKnown && !s.HasBoundedMissRate && definition.AccessMethod == "btree" {
			record.VerifiedAt, hasChanged = time.Time{}, true
		}
		record.indexDefinition = definition
		records[position] = record
	}
	s.Indexes, s.ListedAt, s.HasBoundedMissRate = records, listedAt, true
	return hasChanged
}

// hasEvidence reports whether the index is known to have been intact, on the storage of server, within maxAge.
func (r *indexRecord) hasEvidence(server serverStorage, maxAge time.Duration) bool {
	hasStandbyCheck := r.AccessMethod == "btree" && time.Since(server.AsStandby[r.TableOID].IndexesCheckedAt).Abs() < maxAge
	return !r.IsDamaged && (hasStandbyCheck || server.isCoveredBy(r.VerifiedAt) && time.Since(r.VerifiedAt) < maxAge)
}

// awaitsAttempt exempts an index that was built after requestTime, or else frequent TRUNCATE could keep a request from
// ending.
func (r *indexRecord) awaitsAttempt(requestTime time.Time) bool {
	isNew := !r.VerifiedAt.Before(requestTime) && !r.VerifiedAt.After(time.Now())
	return r.attemptTime.Before(requestTime) && !isNew
}

func (r *indexRecord) getConditionName() string {
	return readiness.FormatName(readiness.KindIndex, r.Name)
}

func (r *indexRecord) describeDamage() readiness.Condition {
	condition := readiness.Condition{
		Kind: readiness.KindIndex, IsTargetOnly: true, Message: "index " + r.Name + " is damaged",
		Remedy: "wait while it is rebuilt",
	}
	if r.failure != "" {
		condition.Message += " and is not rebuilt: " + r.failure
		condition.Remedy = "run lagproof repair if its table has a mismatch, or else REINDEX INDEX CONCURRENTLY " +
			r.Name + " on that server"
	}
	return condition
}

// listConditions returns why the indexes keep the copy from becoming the primary. All indexes that await a check share
// one condition, which is a copy of unchecked.
func (s *indexState) listConditions(
	server serverStorage, maxAge time.Duration, unchecked readiness.Condition,
) (conditions []readiness.Condition) {
	var uncheckedNames []string
	// A rollback returns the application to the indexes that it was using, and their check can take a day.
	wasInUse := server.isCoveredBy(s.ListedAsPrimaryAt) && time.Since(s.ListedAsPrimaryAt) < maxAge
	for position := range s.Indexes {
		switch record := &s.Indexes[position]; {
		case record.hasEvidence(server, maxAge):
		case record.IsDamaged:
			conditions = append(conditions, record.describeDamage())
		case wasInUse && record.failure == "" && !strings.HasPrefix(record.limitation, amcheckFailurePrefix):
		case record.limitation == "" && record.failure == "":
			uncheckedNames = append(uncheckedNames, record.Name)
		default:
			conditions = append(conditions, record.describeLimitation())
		}
	}
	if len(uncheckedNames) > 0 {
		unchecked.Kind, unchecked.Message = readiness.KindIndex, fmt.Sprintf("the scrub has yet to check %s, such as %s",
			english.Plural(len(uncheckedNames), "index", "indexes"), uncheckedNames[0])
		conditions = append(conditions, unchecked)
	}
	return conditions
}

func (r *indexRecord) describeLimitation() readiness.Condition {
	condition := readiness.Condition{Kind: readiness.KindIndex, IsTargetOnly: true, Name: r.getConditionName()}
	switch {
	case r.limitation == "":
		condition.Message, condition.Remedy =
			fmt.Sprintf("the check of index %s failed: %s", r.Name, r.failure), "wait for the next attempt"
	case r.failure == "":
		condition.Message, condition.Remedy = fmt.Sprintf("index %s cannot be checked, because %s",
			r.Name, r.limitation), "wait while it is rebuilt"
	default:
		condition.Message = fmt.Sprintf("index %s cannot be checked, because %s, and is not rebuilt: %s",
			r.Name, r.limitation, r.failure)
		condition.Remedy = "run REINDEX INDEX " + r.Name + " on that server"
	}
	return condition
}
