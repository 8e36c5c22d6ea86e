package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

const (
	eventReplicaSite = "cloud-b"
	// statisticsDelay exceeds the time for which an idle backend keeps its counters to itself.
	statisticsDelay = 11 * time.Second
	longQuerySQL    = "SELECT pg_sleep(60) FROM (SELECT FROM account LIMIT 1) AS locked"
)

// routineEvent causes an event, and returns the seconds for which it prevented a match.
type routineEvent struct {
	name  string
	cause func(*fixture) (seconds float64)
}

// BenchmarkEvents measures what routine events make the servers read, and how long they delay a match, at one size
// and at ten times that size.
func BenchmarkEvents(b *testing.B) {
	wideEvents := []routineEvent{
		{"lost-slot", (*fixture).loseLogSlot},
		{"long-transaction", (*fixture).runLongTransaction},
		{"large-value", (*fixture).insertLargeValue},
	}
	narrowEvents := []routineEvent{
		{"add-column", (*fixture).addAndRenameColumns},
		{"long-query", (*fixture).alterBehindLongQuery},
		{"index-build", (*fixture).buildLargeIndex},
	}
	for _, variant := range []struct {
		data   dataSet
		events []routineEvent
	}{
		{dataSet{rowCount: 2_000, payloadSize: widePayload}, wideEvents},
		{dataSet{rowCount: 20_000, payloadSize: widePayload}, wideEvents},
		{dataSet{rowCount: 200_000, payloadSize: narrowPayload}, narrowEvents},
		{dataSet{rowCount: 2_000_000, payloadSize: narrowPayload}, narrowEvents},
	} {
		b.Run(fmt.Sprintf("%d_rows", variant.data.rowCount), func(b *testing.B) {
			f := newEventFixture(b, variant.data)
			b.ReportMetric(
				pgtest.QueryValue[float64](b, f.sourceDSN, "SELECT pg_table_size('account') / 1e6"), "table-MB",
			)
			before := f.readAccessedMegabytes()
			for _, event := range variant.events {
				b.ReportMetric(event.cause(f), event.name+"-s")
				after := f.readAccessedMegabytes()
				b.ReportMetric(after[0]-before[0], event.name+"-primary-MB")
				b.ReportMetric(after[1]-before[1], event.name+"-replica-MB")
				before = after
			}
			f.requireEqualChecksums(f.getReplicaDSNs()...)
		})
	}
}

// newEventFixture has neither a continuous scrub nor autovacuum, whose reads would count.
func newEventFixture(b *testing.B, data dataSet) *fixture {
	b.ReportMetric(0, "ns/op")
	data.rowCount = scaleCount(data.rowCount)
	f := &fixture{b: b, data: data, Cluster: harness.Start(b, harness.Options{
		InitSQL: data.getInitSQL(), Settings: []string{"scrub.interval=24h"},
		Arguments: []string{"--postgres-setting", "autovacuum=off"},
	})}
	f.sourceDSN = f.GetDSN(0, sourceSite)
	f.migrate()
	f.MustRun("scrub", "--timeout", commandTimeout)
	return f
}

// readAccessedMegabytes returns the heap and TOAST blocks that the primary and a replica have read or hit.
func (f *fixture) readAccessedMegabytes() (megabytes [2]float64) {
	time.Sleep(statisticsDelay)
	for index, site := range []string{sourceSite, eventReplicaSite} {
		megabytes[index] = pgtest.QueryValue[float64](f.b, f.GetDSN(0, site), `
			SELECT (heap_blks_read + heap_blks_hit + toast_blks_read + toast_blks_hit) * 8192 / 1e6
			FROM pg_statio_user_tables WHERE relname = 'account'`)
	}
	return megabytes
}

func (f *fixture) measureMatch() (seconds float64) {
	return measureSeconds(func() { pollUntil(func() bool { return f.Verify().ExitStatus == 0 }) })
}

// limitWAL sets max_slot_wal_keep_size at site, and makes checkpoints frequent enough to enforce it.
func (f *fixture) limitWAL(site, slotLimit string) {
	for _, statement := range []string{
		"ALTER SYSTEM SET max_slot_wal_keep_size = " + postgres.QuoteLiteral(slotLimit),
		"ALTER SYSTEM SET max_wal_size = '64MB'", "SELECT pg_reload_conf()",
	} {
		pgtest.Exec(f.b, f.GetDSN(0, site), statement)
	}
}

// waitUntilSlotIsCurrent keeps the WAL of earlier events from counting against a limit.
func (f *fixture) waitUntilSlotIsCurrent(site string) {
	pollUntil(func() bool {
		pgtest.Exec(f.b, f.GetDSN(0, site), "CHECKPOINT")
		time.Sleep(time.Second)
		return pgtest.QueryValue[bool](f.b, f.GetDSN(0, site),
			"SELECT max(pg_current_wal_lsn() - restart_lsn) < 4e6 FROM pg_replication_slots WHERE "+
				"slot_type = 'logical'")
	})
}

func (f *fixture) loseLogSlot() float64 {
	conn := pgtest.Connect(f.b, f.sourceDSN)
	pollUntil(func() bool {
		tag, err := conn.Exec(f.b.Context(), `
			SELECT pg_terminate_backend(active_pid), pg_sleep(0.005), pg_drop_replication_slot(slot_name)
			FROM pg_replication_slots WHERE slot_name ^@ 'lagproof_log'`)
		return err == nil && tag.RowsAffected() > 0
	})
	return f.measureMatch()
}

// runLongTransaction writes WAL beside an open transaction of another database, which it ends when status names its
// backend, or after twice the limit of the slot.
func (f *fixture) runLongTransaction() float64 {
	const limitMegabytes, stepMegabytes = 160, 4
	f.waitUntilSlotIsCurrent(sourceSite)
	f.limitWAL(sourceSite, fmt.Sprint(limitMegabytes, "MB"))
	defer f.limitWAL(sourceSite, "16GB")
	config := pgtest.Connect(f.b, f.sourceDSN).Config()
	config.Database = "template1"
	blocker, err := pgx.ConnectConfig(f.b.Context(), config)
	require.NoError(f.b, err)
	_, err = blocker.Exec(f.b.Context(), "BEGIN; CREATE TABLE uncommitted ()")
	require.NoError(f.b, err)
	remainingMegabytes, blockerText := limitMegabytes, fmt.Sprint("backend ", blocker.PgConn().PID())
	for ; remainingMegabytes > -limitMegabytes; remainingMegabytes -= stepMegabytes {
		if strings.Contains(f.Run("status").Stdout, blockerText) {
			break
		}
		pgtest.Exec(f.b, f.sourceDSN, fmt.Sprintf(
			"SELECT pg_logical_emit_message(false, 'benchmark', repeat('x', %d << 20))", stepMegabytes))
		pgtest.Exec(f.b, f.sourceDSN, "CHECKPOINT")
		time.Sleep(time.Second)
	}
	postgres.Close(blocker)
	f.b.ReportMetric(float64(max(0, remainingMegabytes)), "long-transaction-warning-MB-left")
	return f.measureMatch()
}

// insertLargeValue waits at most 30 s for status to name the table, and then follows the documented remedy.
func (f *fixture) insertLargeValue() float64 {
	pgtest.Exec(f.b, f.sourceDSN, "CREATE TABLE attachment (id integer PRIMARY KEY, content bytea)")
	f.verify()
	pgtest.Exec(f.b, f.sourceDSN, "INSERT INTO attachment VALUES (1, repeat(repeat('x', 1024), 540 * 1024)::bytea)")
	startTime := time.Now()
	pollUntil(func() bool {
		return strings.Contains(f.Run("status").Stdout, "attachment") || time.Since(startTime) > 30*time.Second
	})
	f.b.ReportMetric(time.Since(startTime).Seconds(), "large-value-unnamed-s")
	pgtest.Exec(f.b, f.sourceDSN, "DELETE FROM attachment")
	return f.loseLogSlot()
}

// addAndRenameColumns returns the longest of its delays.
func (f *fixture) addAndRenameColumns() (seconds float64) {
	for _, action := range []string{"ADD note text", "ADD rank integer DEFAULT 7", "RENAME note TO remark"} {
		pgtest.Exec(f.b, f.sourceDSN, "ALTER TABLE account "+action)
		seconds = max(seconds, f.measureMatch())
	}
	return seconds
}

func (f *fixture) alterBehindLongQuery() float64 {
	dsn := f.GetDSN(0, eventReplicaSite)
	reader, ended := pgtest.Connect(f.b, dsn), make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = reader.Exec(f.b.Context(), longQuerySQL) // The applier may cancel it.
	}()
	defer func() { <-ended }()
	pollUntil(func() bool {
		return pgtest.QueryValue[bool](f.b, dsn,
			"SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	})
	pgtest.Exec(f.b, f.sourceDSN, "ALTER TABLE account ALTER balance SET DEFAULT 0")
	return f.measureMatch()
}

// buildLargeIndex writes about 430 bytes of WAL for each row, on a replica whose slot may retain 64 MB.
func (f *fixture) buildLargeIndex() float64 {
	f.waitUntilSlotIsCurrent(eventReplicaSite)
	f.limitWAL(eventReplicaSite, "64MB")
	time.Sleep(6 * time.Second) // The agent notices a changed limit within 5 s.
	pgtest.Exec(f.b, f.sourceDSN, "CREATE INDEX ON account (payload, reverse(payload))")
	seconds := f.measureMatch()
	log := f.ReadLog(eventReplicaSite + "-0")
	lossCount := strings.Count(log, "deleting the digest index") + strings.Count(log, "digest index has a gap")
	f.b.ReportMetric(float64(lossCount), "index-build-lost-slots")
	return seconds
}
