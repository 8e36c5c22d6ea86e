package catalog

import (
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LoadPendingFences returns the OIDs of the tables in lagproof.pending_fence, which need not exist.
func LoadPendingFences(ctx context.Context, querier postgres.Querier) (oids []uint32, err error) {
	var isInstalled bool
	err = querier.QueryRow(ctx, "SELECT to_regclass('lagproof.pending_fence') IS NOT NULL").Scan(&isInstalled)
	if err == nil && isInstalled {
		err = querier.QueryRow(ctx,
			"SELECT array_agg(oid) FROM lagproof.pending_fence JOIN pg_class ON oid = relation").Scan(&oids)
	}
	if err != nil {
		return nil, fmt.Errorf("read lagproof.pending_fence: %w", err)
	}
	return oids, nil
}

// markPendingFences sets IsFenced for each table whose fence is pending, so that the table is verified meanwhile.
func markPendingFences(ctx context.Context, querier postgres.Querier, fingerprints []Fingerprint) error {
	if !slices.ContainsFunc(fingerprints, func(table Fingerprint) bool { return table.IsPublished && !table.IsFenced }) {
		return nil
	}
	oids, err := LoadPendingFences(ctx, querier)
	for index := range fingerprints {
		if slices.Contains(oids, fingerprints[index].OID) {
			fingerprints[index].IsFenced = true
		}
	}
	return err
}
