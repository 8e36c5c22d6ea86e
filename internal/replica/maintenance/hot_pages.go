package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// hotPagesEndpoint sends a hotBatch for each part of what the primary keeps in its shared buffers, the most used first.
// The request is the number of pages after which it stops.
const hotPagesEndpoint rpc.StreamEndpoint[int64] = "/maintenance/hot-pages"

const (
	warmingComponent = "cache warming"
	// pagesPerBatch is the size from which a batch is sent.
	pagesPerBatch = 2048
	// minWholeShare is the share of hot pages from which a relation is read as a whole.
	minWholeShare = 0.5
)

// hotRelationsQuery takes the function that lists the buffers, and returns a hotRelation for each relation with a page
// that was used again after its read. A TOAST table and its index are named after their table.
const hotRelationsQuery = `
	WITH hot AS (
		SELECT relfilenode AS file_oid, array_agg(relblocknumber ORDER BY relblocknumber) AS pages, avg(usagecount) AS mean_usage
		FROM %s() AS buffer (bufferid integer, relfilenode oid, reltablespace oid, reldatabase oid, relforknumber smallint,
			relblocknumber bigint, isdirty boolean, usagecount smallint, pinning_backends integer)
		WHERE reldatabase = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relforknumber = 0 AND usagecount > 1
		GROUP BY 1)
	SELECT nspname, named.relname, CASE part.oid WHEN named.oid THEN 'main' WHEN named.reltoastrelid THEN 'toast' ELSE 'toast_index' END,
		CASE WHEN part.relkind = 'r' THEN part.oid ELSE 0 END, pages,
		coalesce(pg_relation_size(part.oid), 0) / current_setting('block_size')::bigint
	FROM hot JOIN pg_class AS part ON part.relfilenode = file_oid
	LEFT JOIN pg_index ON indexrelid = part.oid
	LEFT JOIN pg_class AS owner ON owner.reltoastrelid = coalesce(indrelid, part.oid)
	JOIN pg_class AS named ON named.oid = coalesce(owner.oid, part.oid)
	JOIN pg_namespace ON pg_namespace.oid = named.relnamespace
	WHERE named.relkind IN ('r', 'm', 'i') AND named.relpersistence = 'p' AND ` + catalog.UserSchemaCondition + `
	ORDER BY mean_usage DESC, cardinality(pages)`

// sampledTuplesSQL yields a few tuple IDs in each page of $1. A replica has the same order of rows in other pages, so
// those rows lead to nearly all of its pages that correspond to a hot range.
const sampledTuplesSQL = "ARRAY(SELECT format('(%s,%s)', page, item)::tid FROM unnest($1::text[]) AS page, unnest('{1,4,16,64}'::int[]) AS item)"

// hotBatch has either Relations, which are mostly hot, or the Keys of rows in the hot pages of Table.
type hotBatch struct {
	Relations []relationName `json:"relations"`
	Table     *catalog.Table `json:"table"`
	Keys      []snapshot.Key `json:"keys"`
	PageCount int64          `json:"page_count"`
}

type relationName struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Part is main, toast or toast_index.
	Part string `json:"part"`
}

type hotRelation struct {
	relationName
	// TableOID is 0 unless the relation is the heap of a table.
	TableOID  uint32
	Pages     []uint32
	PageCount int64
}

// findFunction returns the name of a C function of a contrib module: lagproof's own binding, or that of the extension.
func findFunction(ctx context.Context, conn *pgx.Conn, library, symbol string) (name string, err error) {
	err = conn.QueryRow(ctx, `SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc
		WHERE prosrc = $2 AND probin = '$libdir/' || $1 AND (proname = $2 OR pronamespace = to_regnamespace('lagproof'))
			AND has_function_privilege(oid, 'EXECUTE') AND has_schema_privilege(pronamespace, 'USAGE') LIMIT 1`,
		library, symbol).Scan(&name)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", fmt.Errorf("cannot use %s, which needs a superuser or that extension", library)
	}
	return name, err
}

func connectForWarming(ctx context.Context, env *host.Environment) (*pgx.Conn, error) {
	conn, err := postgres.Connect(ctx, env.GetDatabase(), warmingComponent)
	if err != nil {
		return nil, err
	}
	// A cancelled call must not leave a long read behind.
	if _, err := conn.Exec(ctx, "SET lock_timeout = '1s'; SET client_connection_check_interval = '200ms'", dialect.Adapter); err != nil {
		postgres.Close(conn)
		return nil, err
	}
	return conn, nil
}

func listHotRelations(ctx context.Context, conn *pgx.Conn) ([]hotRelation, error) {
	function, err := findFunction(ctx, conn, "pg_buffercache", "pg_buffercache_pages")
	if err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, strings.Replace(hotRelationsQuery, "%s", function, 1))
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[hotRelation])
	if err != nil {
		return nil, fmt.Errorf("list the shared buffers: %w", err)
	}
	return relations, nil
}

// sendHotPages serves hotPagesEndpoint. It omits an index or a TOAST table that is mostly cold, whose pages correspond to
// none of a replica.
func (f *Follower) sendHotPages(ctx context.Context, remainingPageCount int64, send func([]byte) error) error {
	conn, err := connectForWarming(ctx, f.env)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	relations, err := listHotRelations(ctx, conn)
	sendBatch := func(batch hotBatch) error {
		message, err := codec.Marshal(batch)
		if err != nil {
			return err
		}
		return send(message)
	}
	var whole hotBatch
	for index := 0; index < len(relations) && err == nil; index++ {
		switch next := relations[index]; {
		case float64(len(next.Pages)) >= minWholeShare*float64(next.PageCount) && next.PageCount <= remainingPageCount:
			remainingPageCount -= next.PageCount
			whole.Relations, whole.PageCount = append(whole.Relations, next.relationName), whole.PageCount+next.PageCount
			if whole.PageCount >= pagesPerBatch {
				whole, err = hotBatch{}, sendBatch(whole)
			}
		case next.TableOID != 0 && remainingPageCount > 0:
			next.Pages = next.Pages[:min(int64(len(next.Pages)), remainingPageCount)]
			remainingPageCount -= int64(len(next.Pages))
			err = f.sendSampledKeys(ctx, conn, next, sendBatch)
		}
	}
	if err != nil {
		return err
	}
	return sendBatch(whole)
}

func (f *Follower) sendSampledKeys(ctx context.Context, conn *pgx.Conn, heap hotRelation, send func(hotBatch) error) error {
	tables, err := catalog.LoadTablesByOID(ctx, conn, []uint32{heap.TableOID})
	if err != nil || len(tables) == 0 || len(tables[0].KeyColumns) == 0 {
		return err
	}
	table, keyColumns := tables[0], tablesql.GetKeyColumns(tables[0])
	query := fmt.Sprintf("SELECT %s FROM ONLY %s AS stored WHERE ctid = ANY (%s)",
		tablesql.FormatColumnList("stored.", keyColumns), table.Name.SQL(), sampledTuplesSQL)
	for pages := range slices.Chunk(heap.Pages, pagesPerBatch) {
		batch := hotBatch{Table: table, PageCount: int64(len(pages))}
		var input tablesql.InputRows
		for _, page := range pages {
			input.AppendRow(change.NewText(fmt.Sprint(page)))
		}
		err := snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
			return snapshot.QueryRows(ctx, conn, tablesql.FormatOwnerQuery(reader.GetTable(), query, 1, tablesql.ListTypes(keyColumns)...),
				input.GetParameters(), func(values []change.Value) error {
					batch.Keys = append(batch.Keys, snapshot.NewKey(values))
					return nil
				})
		})
		if err == nil {
			err = send(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
