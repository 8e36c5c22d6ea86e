package verify

import (
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/verdict"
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

// decideDespiteRefusals is record.Decide, but names the replicas that differ from the primary if each of them has
// refused a change and the ledger holds the primary to be right. Their agreement is then no evidence.
func (v *Verifier) decideDespiteRefusals(record verdict.Record) verdict.Decision {
	decision, mismatchCounts := record.Decide(), v.service.ledger.GetCounts().Mismatches
	if !slices.Contains(decision.OutlierSites, record.PrimarySite) || mismatchCounts[record.PrimarySite] > 0 {
		return decision
	}
	refusals := v.GetRefusals()
	return blameReplicas(record, func(site string) bool {
		return mismatchCounts[site] > 0 && (refusals[site].HasFailedStatement || len(refusals[site].Tables) > 0)
	})
}

// decideFromHistory is decideDespiteRefusals for a past record, of which only the ledger's mismatches are left.
func (v *Verifier) decideFromHistory(record verdict.Record) (verdict.Decision, error) {
	decision := record.Decide()
	if !slices.Contains(decision.OutlierSites, record.PrimarySite) {
		return decision, nil
	}
	isOutlier, err := v.service.ledger.ListOutliersAt(record.Position)
	if err != nil || isOutlier[record.PrimarySite] {
		return decision, err
	}
	return blameReplicas(record, func(site string) bool { return isOutlier[site] }), nil
}

// blameReplicas is record.Decide, but names the replicas that differ from the primary if isWrong holds for each.
func blameReplicas(record verdict.Record, isWrong func(site string) bool) verdict.Decision {
	var differingSites []string
	for _, site := range record.Sites {
		if record.DecideCopy(site).Verdict != verdict.Mismatch {
			continue
		}
		if !isWrong(site) {
			return record.Decide()
		}
		differingSites = append(differingSites, site)
	}
	return record.Decide().WithOutliers(differingSites)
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
