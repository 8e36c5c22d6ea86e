package verify

import (
	"context"

	"lagproof.dev/lagproof/internal/verify/ledger"
)

// refusalsSQL takes the schemas and names of the tables that are known to have a refusal. A skipped update is none: replicas
// that matched the primary all skip one only if the primary's key is damaged.
const refusalsSQL = `
	SELECT EXISTS (SELECT FROM lagproof.ddl_failure), (
		SELECT jsonb_agg(jsonb_build_object('schema', table_schema, 'table', table_name)) FROM lagproof.deviation
		WHERE (table_schema, table_name) IN (SELECT * FROM unnest($1::text[], $2::text[])) OR (table_schema, table_name) IN (
			SELECT table_schema, table_name FROM (
				SELECT table_schema, table_name, reason FROM lagproof.quarantine ORDER BY id DESC LIMIT 100000) AS newest
			WHERE reason IN ('rejected', 'unique_conflict')))`

// GetRefusals returns the last refusals that each replica has reported, by site.
func (v *Verifier) GetRefusals() map[string]ledger.Refusals {
	current, _ := v.progress.Get()
	refusals := map[string]ledger.Refusals{}
	for site, replica := range current.copies {
		refusals[site] = replica.refusals
	}
	return refusals
}

// readRefusals returns what this replica has refused to apply since it last matched, or previous after an error.
func (s *Service) readRefusals(ctx context.Context, previous ledger.Refusals) ledger.Refusals {
	ctx, cancel := context.WithTimeout(ctx, emptyBatchInterval)
	defer cancel()
	var schemas, tables []string
	for _, name := range previous.Tables {
		schemas, tables = append(schemas, name.Schema), append(tables, name.Table)
	}
	var current ledger.Refusals
	row := s.hasher.GetQuerier().QueryRow(ctx, refusalsSQL, schemas, tables)
	if row.Scan(&current.HasFailedStatement, &current.Tables) != nil {
		return previous
	}
	return current
}
