package access

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// baseline is the row of lagproof.access_baseline, which each synchronization of a replica writes.
type baseline struct {
	epoch uint64
	// primary is the primary's state as far as this copy has adopted it. A later difference from it is a change.
	primary propertyDigests
	// own is this copy's state. If the copy becomes the primary, the others start from it.
	own propertyDigests
	// restoreID is the primary's State.RestoreID.
	restoreID int64
	// reverted has the primary's values that a restore of it may have brought back.
	reverted propertyDigests
	// received is the primary's latest record, whether or not this copy has adopted all of it.
	received Record
}

func loadBaseline(ctx context.Context, querier postgres.Querier) (stored baseline, err error) {
	err = querier.QueryRow(ctx,
		`SELECT epoch, primary_digests, own_digests, restore_id, reverted_digests, received_record
		FROM lagproof.access_baseline`,
	).Scan(&stored.epoch, &stored.primary, &stored.own, &stored.restoreID, &stored.reverted, &stored.received)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return baseline{}, fmt.Errorf("read lagproof.access_baseline: %w", err)
	}
	return stored, nil
}

func saveBaseline(ctx context.Context, transaction pgx.Tx, saved baseline) error {
	_, err := transaction.Exec(ctx, `
		INSERT INTO lagproof.access_baseline AS stored (epoch, primary_digests, own_digests, restore_id, reverted_digests, received_record)
		VALUES ($1, $2, $3, $4, $5, $6)
		ON CONFLICT (is_singleton) DO UPDATE SET epoch = $1, primary_digests = $2, own_digests = $3, restore_id = $4,
			reverted_digests = $5, received_record = $6
		WHERE stored IS DISTINCT FROM excluded`,
		saved.epoch, saved.primary, saved.own, saved.restoreID, saved.reverted, saved.received)
	if err != nil {
		return fmt.Errorf("write lagproof.access_baseline: %w", err)
	}
	return nil
}
