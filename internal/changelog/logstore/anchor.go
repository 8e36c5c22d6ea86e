package logstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/version"
)

const anchorFormatVersion = 1

// anchor is the row of lagproof.log_anchor. The leader writes it before it confirms the slot, so the
// slot can always continue it. It also writes it before it serves anything that the mirror lacks: a
// store whose log ends before the anchor is stale.
type anchor struct {
	FormatVersion int `json:"format_version"`
	recovery.Anchor
	// Attempt is set at the target of a cutover until its epoch_start marker. The Point then has only a Cursor.
	Attempt uint64 `json:"attempt,omitempty"`
	// WALStart, unless it is 0, precedes every write of the transactions that follow the Point. writeAnchor takes it from the slot.
	WALStart change.LSN `json:"wal_start,omitempty"`
}

func newAnchor(point segment.Point) anchor { return anchor{Anchor: recovery.Anchor{Point: point}} }

func (a anchor) isAwaitingEpoch() bool { return a.Attempt != 0 }

// readAnchor returns the zero anchor if there is no row.
func readAnchor(ctx context.Context, querier postgres.Querier) (anchor, error) {
	var isInstalled bool
	if err := querier.QueryRow(
		ctx, "SELECT to_regclass('lagproof.log_anchor') IS NOT NULL",
	).Scan(&isInstalled); err != nil || !isInstalled {
		return anchor{}, err
	}
	var stored anchor
	err := querier.QueryRow(ctx, "SELECT anchor FROM lagproof.log_anchor").Scan(&stored)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return anchor{}, nil
	case err != nil:
		return anchor{}, fmt.Errorf("read lagproof.log_anchor: %w", err)
	case stored.FormatVersion != anchorFormatVersion:
		return anchor{}, version.NewFormatError("lagproof.log_anchor", stored.FormatVersion, anchorFormatVersion)
	}
	return stored, nil
}

// writeAnchor must be alone in its transaction; see control.ReadLogStoreXIDs.
func (l *lease) writeAnchor(ctx context.Context, value anchor) error {
	value.FormatVersion = anchorFormatVersion
	return l.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
		_, err := querier.Exec(ctx, `
			INSERT INTO lagproof.log_anchor (anchor) VALUES ($1::jsonb || jsonb_build_object(
				'server_start_time', pg_postmaster_start_time(), 'write_time', now(), 'xid', pg_current_xact_id(),
				'timeline', `+postgres.TimelineSQL+`, 'wal_start', coalesce(
					(SELECT to_jsonb(min(restart_lsn) - '0/0') FROM pg_replication_slots
						WHERE database = current_database() AND confirmed_flush_lsn - '0/0' <= $2::int8 AND NOT temporary
							AND starts_with(slot_name, 'lagproof_log_')),
					(SELECT anchor -> 'wal_start' FROM lagproof.log_anchor))))
			ON CONFLICT (is_singleton) DO UPDATE SET anchor = excluded.anchor`, value, uint64(value.Cursor.CommitLSN))
		if err != nil {
			return fmt.Errorf("write lagproof.log_anchor: %w", err)
		}
		return nil
	})
}
