package consumer

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

//go:embed publications.sql
var publicationsSQL string

// schemaPublicationVersion introduced FOR TABLES IN SCHEMA, row filters and column lists.
const schemaPublicationVersion = 150000

// Publication is one of the application's publications.
type Publication struct {
	Name           string `json:"name"`
	Owner          string `json:"owner"`
	IsForAllTables bool   `json:"is_for_all_tables,omitempty"`
	// Objects are the elements of the FOR clause, and Options is the content of the WITH clause.
	Objects []string `json:"objects,omitempty"`
	Options string   `json:"options"`
}

// formatReplacement returns the statements that replace any publication of p's name.
func (p Publication) formatReplacement() string {
	var forClause string
	if p.IsForAllTables {
		forClause = "FOR ALL TABLES"
	} else if len(p.Objects) > 0 {
		// Before version 15 only the first element may have the keyword.
		forClause = "FOR " + p.Objects[0]
		for _, object := range p.Objects[1:] {
			if strings.HasPrefix(object, "TABLE ONLY ") {
				object = strings.TrimPrefix(object, "TABLE ")
			}
			forClause += ", " + object
		}
	}
	return fmt.Sprintf("DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %[1]s %s WITH (%s)",
		pgx.Identifier{p.Name}.Sanitize(), forClause, p.Options)
}

// create keeps lagproof's role as the owner if that may not give the publication away.
func (p Publication) create(ctx context.Context, transaction pgx.Tx) error {
	if _, err := transaction.Exec(ctx, p.formatReplacement()); err != nil {
		return fmt.Errorf("create publication %s: %w", p.Name, err)
	}
	err := pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
		_, err := savepoint.Exec(ctx, fmt.Sprintf("ALTER PUBLICATION %s OWNER TO %s",
			pgx.Identifier{p.Name}.Sanitize(), pgx.Identifier{p.Owner}.Sanitize()))
		return err
	})
	if state := postgres.GetSQLState(err); err != nil && state != pgerrcode.InsufficientPrivilege && state != pgerrcode.UndefinedObject {
		return fmt.Errorf("change the owner of publication %s: %w", p.Name, err)
	}
	return nil
}

func readServerVersion(ctx context.Context, querier postgres.Querier) (version int, err error) {
	err = querier.QueryRow(ctx, "SELECT current_setting('server_version_num')::integer").Scan(&version)
	return version, err
}

func loadPublications(ctx context.Context, querier postgres.Querier) ([]Publication, error) {
	version, err := readServerVersion(ctx, querier)
	if err != nil {
		return nil, err
	}
	rowFilter := "pg_get_expr(prqual, prrelid)"
	if version < schemaPublicationVersion {
		rowFilter = "NULL"
	}
	rows, _ := querier.Query(ctx, catalog.ExpandSQL(strings.Replace(publicationsSQL, "{{row_filter}}", rowFilter, 1)))
	publications, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Publication])
	if err != nil {
		return nil, fmt.Errorf("list the publications: %w", err)
	}
	return publications, nil
}

// copyPublications creates or replaces each of publications that differs here, and returns the names of the new ones.
func copyPublications(ctx context.Context, transaction pgx.Tx, publications []Publication) (newNames []string, err error) {
	existing, err := loadPublications(ctx, transaction)
	if err != nil {
		return nil, err
	}
	for _, publication := range publications {
		index := slices.IndexFunc(existing, func(other Publication) bool { return other.Name == publication.Name })
		if index < 0 {
			newNames = append(newNames, publication.Name)
		} else if existing[index].formatReplacement() == publication.formatReplacement() {
			continue
		}
		if err := publication.create(ctx, transaction); err != nil {
			return nil, err
		}
	}
	return newNames, nil
}

// RestrictPublication replaces the publication FOR ALL TABLES called name, atomically, by one that omits schema lagproof.
// That has the application's schemas, or before version 15 its tables.
func RestrictPublication(ctx context.Context, connection *pgx.Conn, name string) (result Publication, err error) {
	err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		publications, err := loadPublications(ctx, transaction)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(publications, func(publication Publication) bool { return publication.Name == name })
		if index < 0 {
			return nil
		} else if result = publications[index]; !result.IsForAllTables {
			return rpc.Errorf(rpc.CodeRefused, "publication %s is not FOR ALL TABLES", name)
		}
		result.IsForAllTables = false
		if err := transaction.QueryRow(ctx, catalog.ExpandSQL(`
			SELECT CASE WHEN current_setting('server_version_num')::integer >= $1
				THEN ARRAY(SELECT format('TABLES IN SCHEMA %I', nspname) FROM pg_namespace WHERE {{user_schema}} ORDER BY nspname)
				ELSE ARRAY(SELECT format('TABLE ONLY %I.%I', nspname, relname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
					WHERE {{user_schema}} AND relkind IN ('r', 'p') AND relpersistence = 'p' AND NOT relispartition ORDER BY nspname, relname) END`),
			schemaPublicationVersion).Scan(&result.Objects); err != nil {
			return fmt.Errorf("list the application's schemas: %w", err)
		}
		return result.create(ctx, transaction)
	})
	return result, err
}
