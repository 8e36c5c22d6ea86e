package apply

import (
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// A long backlog writes many times max_slot_wal_keep_size, and the applier can be faster than the reader of the copy's own
// slot. A lost slot would cost more than the wait for that reader.
const (
	// minWaitingBacklog is the number of changes in a backlog from which the applier may wait. One that keeps up never does.
	minWaitingBacklog = 50_000
	slotPollInterval  = 250 * time.Millisecond
	// slotStallTimeout ends the wait for a reader that confirms nothing, until it does again.
	slotStallTimeout = 15 * time.Second

	// readSlotLagSQL returns no row unless half of the limit is used, and the reader's lag explains that rather than an open
	// transaction. The other half is for the running batches.
	readSlotLagSQL = `
		SELECT confirmed_flush_lsn::text FROM pg_replication_slots, pg_size_bytes(current_setting('max_slot_wal_keep_size')) AS max_size
		WHERE slot_name = $1 AND max_size > 0 AND pg_current_wal_lsn() - restart_lsn > max_size / 2
			AND pg_current_wal_lsn() - confirmed_flush_lsn > max_size / 4`
)

// slotReader is what the pipeline knows of the reader of Options.SlotName.
type slotReader struct {
	// isCheckDue is set by the start of a batch in a backlog. The other fields belong to the goroutine of Append.
	isCheckDue   atomic.Bool
	pool         *pgxpool.Pool
	checkTime    time.Time
	confirmedLSN string
	confirmTime  time.Time
}

// waitForSlotReader returns once the slot has room for further batches. It does not wait after an error.
func (p *Pipeline) waitForSlotReader() {
	reader := &p.slotReader
	if !reader.isCheckDue.Load() || time.Since(reader.checkTime) < slotPollInterval {
		return
	}
	reader.isCheckDue.Store(false)
	defer stage.Enter(p.ctx, stage.WaitOutput)()
	for {
		var confirmedLSN string
		err := reader.pool.QueryRow(p.ctx, readSlotLagSQL, p.options.SlotName).Scan(&confirmedLSN)
		if reader.checkTime = time.Now(); confirmedLSN != reader.confirmedLSN {
			reader.confirmedLSN, reader.confirmTime = confirmedLSN, reader.checkTime
		}
		if err != nil || time.Since(reader.confirmTime) > slotStallTimeout || host.Sleep(p.ctx, slotPollInterval) != nil {
			return
		}
	}
}
