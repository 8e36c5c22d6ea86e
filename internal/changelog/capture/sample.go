package capture

import (
	"context"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

const (
	// reservedSlotCount slots and walsenders are left for a cutover, standbys and backups.
	reservedSlotCount = 3
	// sampleRetention exceeds every period that the planner asks about.
	sampleRetention = 3 * time.Second
)

// freeSlotCountSQL is zero for minor releases that can decode part of a transaction in a new slot, remove catalog rows too
// early when a slot is advanced, or move a slot backwards.
const freeSlotCountSQL = `(
	SELECT CASE WHEN version % 10000 >= CASE version / 10000 WHEN 13 THEN 22 WHEN 14 THEN 19 WHEN 15 THEN 14 WHEN 16 THEN 10 WHEN 17 THEN 6 ELSE 0 END
		THEN current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) ELSE 0 END
	FROM CAST(current_setting('server_version_num') AS int) AS version)`

// sampleSQL allows no copy if only synchronized_standby_slots keeps decoding behind a standby, because that setting does
// not apply to temporary slots. pg_stat_replication would also scan the activity of every connection.
const sampleSQL = `
	SELECT pg_current_wal_flush_lsn() - '0/0',
		coalesce((SELECT restart_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = $2), 0),
		pg_snapshot_xmin(snapshot)::text::int8, pg_snapshot_xmax(snapshot)::text::int8,
		CASE WHEN current_setting('synchronized_standby_slots', true) <> '' AND current_setting('synchronous_standby_names') = ''
			THEN 0 ELSE ` + freeSlotCountSQL + ` END,
		current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_get_wal_senders()),
		has_parameter_privilege('log_min_messages', 'SET'), strpos(current_setting('synchronous_standby_names'), '*') > 0
	FROM pg_current_snapshot() AS snapshot WHERE pg_postmaster_start_time() = $1`

// serverSample is the state of the server at one time.
type serverSample struct {
	time       time.Time
	flushedLSN change.LSN
	// restartLSN belongs to the slot of the chain's last reader.
	restartLSN change.LSN
	// oldestXID is the oldest open transaction, and nextXID follows every transaction that has ended.
	oldestXID, nextXID             uint64
	freeSlotCount, freeSenderCount int
	maySilenceLog                  bool
	// hasWildcardStandby is set if any walsender can count as a synchronous standby.
	hasWildcardStandby bool
	// expediteCount is that of the Stream.
	expediteCount int64
}

// mayConfirmCopy requires a second free slot and walsender. A confirmation must not release a commit that waits for a standby.
func (s serverSample) mayConfirmCopy() bool {
	return min(s.freeSlotCount, s.freeSenderCount) > reservedSlotCount+1 && !s.hasWildcardStandby
}

func (i *inspector) readSample(ctx context.Context, slot string) (sample serverSample, err error) {
	// A server that has stopped answering must not delay checkWalSender.
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	err = i.queryRow(ctx, sampleSQL, slot, (*uint64)(&sample.flushedLSN), (*uint64)(&sample.restartLSN),
		&sample.oldestXID, &sample.nextXID, &sample.freeSlotCount, &sample.freeSenderCount, &sample.maySilenceLog,
		&sample.hasWildcardStandby)
	sample.time = time.Now()
	return sample, err
}

// sampleHistory holds the recent samples, oldest first.
type sampleHistory []serverSample

func (h *sampleHistory) addSample(sample serverSample) {
	*h = append(*h, sample)
	for len(*h) > 1 && sample.time.Sub((*h)[1].time) > sampleRetention {
		*h = (*h)[1:]
	}
}

// findSample returns the newest sample that is at least age older than the last one, or else the oldest.
func (h sampleHistory) findSample(age time.Duration) serverSample {
	for _, sample := range slices.Backward(h) {
		if h[len(h)-1].time.Sub(sample.time) >= age {
			return sample
		}
	}
	return h[0]
}
