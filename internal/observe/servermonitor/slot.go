package servermonitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// rateWindow is the time over which the rate of WAL is averaged.
	rateWindow = time.Minute
	// A slot is at risk once it retains riskFraction of its limit, or once it has not advanced for
	// maxRestartInterval and has less than riskHorizon left. A healthy slot advances every 15 to 30 s.
	riskFraction       = 0.25
	maxRestartInterval = time.Minute
	riskHorizon        = time.Hour
)

// Slot describes how far a replication slot is from max_slot_wal_keep_size.
type Slot struct {
	Name          string  `json:"name"`
	RetainedBytes float64 `json:"retained_bytes"`
	// RemainingBytes is nil if there is no limit. RemainingSeconds is also nil while the server writes no WAL.
	RemainingBytes   *float64 `json:"remaining_bytes,omitempty"`
	RemainingSeconds *float64 `json:"remaining_seconds,omitempty"`
	IsAtRisk         bool     `json:"is_at_risk"`
	// LimitBytes is max_slot_wal_keep_size, or 0 if that is unlimited. RequiredBytes is the value that the longest write
	// transaction of the last days calls for. It is 0 on a replica, whose long transactions are lagproof's own.
	LimitBytes                float64 `json:"limit_bytes"`
	RequiredBytes             float64 `json:"required_bytes"`
	LongestTransactionSeconds float64 `json:"longest_transaction_seconds"`
	// Cause and BlockingPID are set only for a slot that is at risk.
	Cause       string `json:"cause,omitempty"`
	BlockingPID int    `json:"blocking_pid,omitempty"`
}

func (s Slot) describeRisk() string {
	remaining := fmt.Sprintf("%.0f MiB of WAL", *s.RemainingBytes/(1<<20))
	if s.RemainingSeconds != nil {
		remaining += fmt.Sprintf(" (about %s)", time.Duration(min(*s.RemainingSeconds, 1e9))*time.Second)
	}
	return fmt.Sprintf("slot %s will be lost after another %s, which costs a scan of every table; %s, "+
		"or raise max_slot_wal_keep_size",
		s.Name, remaining, s.Cause)
}

type walSample struct {
	time time.Time
	lsn  float64
}

// slotHistory holds what readSlot remembers between calls.
type slotHistory struct {
	samples      []walSample
	restart      walSample
	transactions transactionHistory
}

// recordSample returns the recent rate of WAL in bytes per second.
func (h *slotHistory) recordSample(current walSample, restartLSN float64) float64 {
	if restartLSN != h.restart.lsn {
		h.restart = walSample{current.time, restartLSN}
	}
	h.samples = append(h.samples, current)
	for current.time.Sub(h.samples[0].time) > rateWindow {
		h.samples = h.samples[1:]
	}
	return (current.lsn - h.samples[0].lsn) / max(current.time.Sub(h.samples[0].time), pollInterval).Seconds()
}

// readSlot returns the valid slot among names that retains the most WAL, or nil.
func (h *slotHistory) readSlot(ctx context.Context, querier postgres.Querier, names []string, isPrimary bool) (*Slot, error) {
	var slot Slot
	var restartLSN, unconfirmedBytes float64
	current := transactionSample{walSample: walSample{time: time.Now()}}
	err := querier.QueryRow(ctx, `
		SELECT slot_name, lsn - '0/0', restart_lsn - '0/0', lsn - coalesce(confirmed_flush_lsn, lsn),
			CASE WHEN safe_wal_size < 0 THEN 0 ELSE safe_wal_size END,
			greatest(0, pg_size_bytes(current_setting('max_slot_wal_keep_size'))),
			pg_snapshot_xmin(snapshot)::text::bigint, pg_snapshot_xmax(snapshot)::text::bigint
		FROM pg_replication_slots, pg_current_wal_lsn() AS lsn, pg_current_snapshot() AS snapshot
		WHERE slot_name = ANY ($1) AND wal_status <> 'lost' AND restart_lsn IS NOT NULL ORDER BY restart_lsn LIMIT 1`,
		names,
	).Scan(&slot.Name, &current.lsn, &restartLSN, &unconfirmedBytes, &slot.RemainingBytes, &slot.LimitBytes,
		&current.xmin, &current.xmax)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read pg_replication_slots: %w", err)
	}
	slot.RetainedBytes = current.lsn - restartLSN
	rate := h.recordSample(current.walSample, restartLSN)
	if isPrimary {
		h.transactions.recordSample(current)
		slot.RequiredBytes, slot.LongestTransactionSeconds = h.transactions.computeRequiredBytes(rate), h.transactions.seconds.value
	} else {
		h.transactions = transactionHistory{}
	}
	if slot.RemainingBytes == nil {
		return &slot, nil
	}
	slot.IsAtRisk = slot.RetainedBytes > riskFraction*(slot.RetainedBytes+*slot.RemainingBytes)
	if rate > 0 {
		slot.RemainingSeconds = new(*slot.RemainingBytes / rate)
		isStalled := current.time.Sub(h.restart.time) > maxRestartInterval
		slot.IsAtRisk = slot.IsAtRisk || (isStalled && *slot.RemainingSeconds < riskHorizon.Seconds())
	}
	if slot.IsAtRisk {
		err = slot.findCause(ctx, querier, unconfirmedBytes)
	}
	return &slot, err
}

// oldestWriterSQL selects the oldest write transaction of any database, unless it is known to be younger than a slot's
// usual delay.
const oldestWriterSQL = `
	SELECT pid, description || coalesce(', open for ' || date_trunc('second', clock_timestamp() - start_time)::text, '') FROM (
		SELECT pid, backend_xid, xact_start, concat_ws(', ', 'the transaction of backend ' || pid::text, 'database ' || datname,
			'role ' || usename, 'application ' || nullif(application_name, ''))
		FROM pg_stat_activity WHERE backend_xid IS NOT NULL
		UNION ALL
		SELECT 0, transaction, prepared, format('prepared transaction %L, database %s', gid, database) FROM pg_prepared_xacts
	) AS writer (pid, transaction_id, start_time, description)
	WHERE (start_time > clock_timestamp() - interval '1 s') IS NOT TRUE ORDER BY age(transaction_id) DESC LIMIT 1`

func (s *Slot) findCause(ctx context.Context, querier postgres.Querier, unconfirmedBytes float64) error {
	var writer string
	err := querier.QueryRow(ctx, oldestWriterSQL).Scan(&s.BlockingPID, &writer)
	switch {
	case err == nil:
		s.Cause = "end " + writer
	case !errors.Is(err, pgx.ErrNoRows):
		s.Cause = "look for long transactions"
		return fmt.Errorf("find the oldest write transaction: %w", err)
	case unconfirmedBytes > s.RetainedBytes/2:
		s.Cause = "its reader is behind, so check this copy's nodes"
	default:
		s.Cause = "lower the write rate"
	}
	return nil
}
