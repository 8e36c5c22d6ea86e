package hasher

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// maxWALRate, in bytes per second, exceeds that of any server. With the slot's limit it gives the polling interval.
	maxWALRate           = 4 << 30
	minRetentionInterval = 20 * time.Millisecond
	maxRetentionInterval = 5 * time.Second
	// retentionDivisor gives the fraction of the limit from which the slot is advanced.
	retentionDivisor = 8
)

const readRetentionSQL = `
	SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')), (pg_current_wal_lsn() - restart_lsn)::bigint
	FROM pg_replication_slots WHERE slot_name = $1`

// limitSlotRetention keeps the slot within max_slot_wal_keep_size while the server writes WAL that the feed receives
// no commit for, as in a concurrent index build. It runs until ctx ends.
func (f *feed) limitSlotRetention(ctx context.Context) {
	for interval := time.Duration(0); host.Sleep(ctx, interval) == nil; {
		var limitBytes, retainedBytes int64
		err := f.service.pool.QueryRow(ctx, readRetentionSQL, f.service.slotName).Scan(&limitBytes, &retainedBytes)
		interval = maxRetentionInterval
		if err != nil || limitBytes < 0 {
			continue // The stream reports a missing slot or server.
		}
		limitDuration := time.Duration(float64(limitBytes) / maxWALRate * float64(time.Second))
		interval = min(max(limitDuration, minRetentionInterval), maxRetentionInterval)
		if retainedBytes > limitBytes/retentionDivisor && f.advanceSlot(ctx) != nil {
			interval = maxRetentionInterval
		}
	}
}

// advanceSlot confirms a commit that follows a new restart point.
func (f *feed) advanceSlot(ctx context.Context) error {
	// A server that allows no temporary slot still logs a restart point at each checkpoint and every 15 s.
	_ = capture.LogRestartPoint(ctx, f.service.pool, f.service.slotName)
	if err := f.service.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	return f.index.Flush()
}
