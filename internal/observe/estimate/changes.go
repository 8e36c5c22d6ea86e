package estimate

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/observe/servermonitor"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
)

const changesEndpoint rpc.Endpoint[rpc.Empty, ChangeSample] = "/estimate/changes"

const (
	changeSampleDuration = 2 * time.Second
	// The creation of a slot waits for the open write transactions.
	changeTimeoutSQL = "SET statement_timeout = '12s'"
	// maxSampleWALBytes and maxSampleLineCount bound the temporary file in which the server collects the result.
	maxSampleWALBytes  = 256 << 20
	maxSampleLineCount = 300_000
	// blockBytes is the text that is compressed together.
	blockBytes = 1 << 20
)

// decodeSQL uses test_decoding, because pgoutput needs a publication. $2 is the start of the sample and $3 its end.
const decodeSQL = `
	SELECT (lsn - $2::pg_lsn)::float8, data FROM pg_logical_slot_peek_binary_changes(
		$1, least($3::pg_lsn, $2::pg_lsn + $4::numeric), $5, 'skip-empty-xacts', 'on', 'include-xids', 'off')`

// ChangeSample describes the application's writes to one shard during changeSampleDuration.
type ChangeSample struct {
	ChangesPerSecond      float64 `json:"changes_per_second"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	// WALBytesPerSecond is that of the whole server.
	WALBytesPerSecond float64 `json:"wal_bytes_per_second"`
	// LogBytesPerSecond is the compressed size of the changes.
	LogBytesPerSecond float64 `json:"log_bytes_per_second"`
	// DecodedWALBytesPerSecond is the speed of one backend, or 0 without changes.
	DecodedWALBytesPerSecond float64 `json:"decoded_wal_bytes_per_second"`
	// MaxSlotBytes is max_slot_wal_keep_size, or 0 if that is unlimited.
	MaxSlotBytes float64 `json:"max_slot_bytes"`
	// LongestTransactionSeconds is the result of readLongestTransaction.
	LongestTransactionSeconds float64 `json:"longest_transaction_seconds"`
	// Failure says why no change was decoded. The WAL is measured nevertheless.
	Failure string `json:"failure,omitempty"`
}

// GetSlotDuration returns the time for which the slot must be able to keep the WAL.
func (s ChangeSample) GetSlotDuration() time.Duration {
	return max(BreakDuration, time.Duration(servermonitor.SlotSizeMargin*s.LongestTransactionSeconds)*time.Second)
}

// readLongestTransaction returns the seconds of the oldest open write transaction of the server, or of the longest
// statement that has written according to pg_stat_statements, if this database has that extension.
func readLongestTransaction(ctx context.Context, conn *pgx.Conn) (seconds float64, err error) {
	var statementsSchema *string
	err = conn.QueryRow(ctx, `
		SELECT coalesce(extract(epoch FROM clock_timestamp() - least(
				(SELECT min(xact_start) FROM pg_stat_activity WHERE backend_xid IS NOT NULL),
				(SELECT min(prepared) FROM pg_prepared_xacts))), 0),
			(SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'pg_stat_statements')`,
	).Scan(&seconds, &statementsSchema)
	if err == nil && statementsSchema != nil {
		// The view fails if its library is not loaded. A read writes WAL only to prune pages or set hint bits.
		_ = conn.QueryRow(ctx, "SELECT greatest($1, max(max_exec_time) / 1000) FROM "+*statementsSchema+
			".pg_stat_statements WHERE wal_bytes > 0 AND query ~* '\\m(insert|update|delete|merge)\\M|^\\s*(alter|refresh|copy.*from)\\M'",
			seconds).Scan(&seconds)
	}
	return seconds, err
}

// measureChanges decodes the next seconds of the WAL with a temporary slot. No row leaves the agent.
func (s sampler) measureChanges(ctx context.Context, _ rpc.Empty) (sample ChangeSample, err error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return sample, err
	}
	defer postgres.Close(conn)
	if _, err := conn.Exec(ctx, changeTimeoutSQL); err != nil {
		return sample, err
	}
	slot := control.SlotPrefix + "check_" + strings.ToLower(rand.Text())
	var startLSN, endLSN string
	err = conn.QueryRow(ctx, "SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'test_decoding', true)", slot).Scan(&startLSN)
	if err == nil {
		// Otherwise the slot would outlive the call by the time that its backend needs to exit.
		defer func() { _, _ = conn.Exec(ctx, "SELECT pg_drop_replication_slot($1)", slot) }()
	} else {
		// A long write transaction has this effect, and is when the size of the slot matters most.
		sample.Failure = "create a temporary slot: " + err.Error()
		if err := conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&startLSN); err != nil {
			return sample, fmt.Errorf("read the end of the WAL: %w", err)
		}
	}
	startTime := time.Now()
	if err := host.Sleep(ctx, changeSampleDuration); err != nil {
		return sample, err
	}
	var walBytes float64
	if err := conn.QueryRow(ctx, `
		SELECT lsn::text, (lsn - $1::pg_lsn)::float8, greatest(0, pg_size_bytes(current_setting('max_slot_wal_keep_size')))
		FROM pg_current_wal_flush_lsn() AS lsn`, startLSN).Scan(&endLSN, &walBytes, &sample.MaxSlotBytes); err != nil {
		return sample, fmt.Errorf("read the end of the WAL: %w", err)
	}
	sample.WALBytesPerSecond = walBytes / time.Since(startTime).Seconds()
	if sample.LongestTransactionSeconds, err = readLongestTransaction(ctx, conn); err != nil || sample.Failure != "" {
		return sample, err
	}
	decoded, err := decodeChanges(ctx, conn, slot, startLSN, endLSN)
	if err != nil || decoded.changeCount == 0 {
		return sample, err
	}
	if decoded.lineCount < maxSampleLineCount {
		decoded.walBytes = min(walBytes, maxSampleWALBytes)
	}
	seconds := decoded.walBytes / sample.WALBytesPerSecond
	sample.ChangesPerSecond, sample.TransactionsPerSecond = decoded.changeCount/seconds, decoded.transactionCount/seconds
	sample.LogBytesPerSecond = decoded.compressedBytes / seconds
	sample.DecodedWALBytesPerSecond = decoded.walBytes / decoded.duration.Seconds()
	return sample, nil
}

// decodedChanges describes the output of decodeSQL.
type decodedChanges struct {
	lineCount, changeCount, transactionCount, compressedBytes float64
	// walBytes is the distance to the last line.
	walBytes float64
	duration time.Duration
}

func decodeChanges(ctx context.Context, conn *pgx.Conn, slot, startLSN, endLSN string) (result decodedChanges, _ error) {
	var offset float64
	var line, block []byte
	compressBlock := func() error {
		message, err := compressed.Marshal(block)
		result.compressedBytes, block = result.compressedBytes+float64(len(message)), block[:0]
		return err
	}
	startTime := time.Now()
	rows, _ := conn.Query(ctx, decodeSQL, slot, startLSN, endLSN, maxSampleWALBytes, maxSampleLineCount)
	_, err := pgx.ForEachRow(rows, []any{&offset, &line}, func() error {
		if result.lineCount == 0 {
			// The function has decoded everything before it returns a row.
			result.duration = time.Since(startTime)
		}
		result.lineCount, result.walBytes = result.lineCount+1, max(result.walBytes, offset)
		if bytes.HasPrefix(line, []byte("COMMIT")) {
			result.transactionCount++
		} else if bytes.HasPrefix(line, []byte("table ")) {
			result.changeCount, block = result.changeCount+1, append(block, line...)
		}
		if len(block) < blockBytes {
			return nil
		}
		return compressBlock()
	})
	if err != nil {
		return result, fmt.Errorf("decode the sample: %w", err)
	}
	err = compressBlock()
	return result, err
}
