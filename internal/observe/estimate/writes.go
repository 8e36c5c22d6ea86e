package estimate

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// writesEndpoint measures a target with a load like that of the request.
const writesEndpoint rpc.Endpoint[ChangeSample, WriteSample] = "/estimate/writes"

const (
	probeKeyCount      = 100_000
	maxProbeBatchRows  = 2000
	maxProbeBatchBytes = 4 << 20
	// The probe of the WAL writes what the source does in one second, within these bounds.
	minProbeWALBytes = 4 << 20
	maxProbeWALBytes = 256 << 20

	// The schema's name replaces %[1]s.
	probeTableSQL = `CREATE SCHEMA %[1]s;
		CREATE TABLE %[1]s.probe (id int8 PRIMARY KEY, indexed float8, content bytea); CREATE INDEX ON %[1]s.probe (indexed)`
	probeWriteSQL = `INSERT INTO %[1]s.probe SELECT id, random(), content FROM unnest($1::int8[], $2::bytea[]) AS row (id, content)
		ON CONFLICT (id) DO UPDATE SET (indexed, content) = (excluded.indexed, excluded.content)`
	// A transactional message makes the commit wait for the disk and for the synchronous standby.
	probeWALSQL = `SELECT count(pg_logical_emit_message(true, 'lagproof check', megabyte))
		FROM repeat('-', 1 << 20) AS megabyte, generate_series(1, $1::int4)`
)

// WriteSample describes the speed of one target.
type WriteSample struct {
	// RowsPerSecond is that of apply.connections backends, on cached tables with two indexes.
	RowsPerSecond float64 `json:"rows_per_second"`
	// WALBytesPerSecond includes the flush on the server and on its synchronous standby.
	WALBytesPerSecond float64 `json:"wal_bytes_per_second"`
}

// measureWrites leaves nothing but WAL on the target.
func (s sampler) measureWrites(ctx context.Context, source ChangeSample) (sample WriteSample, err error) {
	conns, closeConnections, err := s.openConnections(ctx, s.env.Config.Apply.GetRequiredConnections())
	defer closeConnections()
	if err != nil {
		return sample, err
	}
	megabyteCount := int(min(max(source.WALBytesPerSecond, minProbeWALBytes), maxProbeWALBytes)) >> 20
	// The first commit flushes the WAL of earlier work. The faster of the others ignores a single stall.
	for attempt, count := range []int{1, megabyteCount, megabyteCount} {
		startTime := time.Now()
		if _, err := conns[0].Exec(ctx, probeWALSQL, count); err != nil {
			return sample, fmt.Errorf("write %d MiB of WAL: %w", count, err)
		} else if attempt > 0 {
			sample.WALBytesPerSecond = max(sample.WALBytesPerSecond, float64(count<<20)/time.Since(startTime).Seconds())
		}
	}
	rates := make([]float64, len(conns))
	var group errgroup.Group
	for index, conn := range conns {
		group.Go(func() (err error) {
			rates[index], err = measureRowRate(ctx, conn, int(source.LogBytesPerSecond/source.ChangesPerSecond)+1)
			return err
		})
	}
	err = group.Wait()
	for _, rate := range rates {
		sample.RowsPerSecond += rate
	}
	return sample, err
}

// measureRowRate writes incompressible rows of rowBytes by key, in a transaction that it rolls back.
func measureRowRate(ctx context.Context, conn *pgx.Conn, rowBytes int) (rowsPerSecond float64, err error) {
	transaction, err := conn.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { _ = transaction.Rollback(ctx) }()
	schema := postgres.QuoteIdentifier("lagproof_check_" + strings.ToLower(cryptorand.Text()))
	if _, err := transaction.Exec(ctx, fmt.Sprintf(probeTableSQL, schema)); err != nil {
		return 0, fmt.Errorf("create a table for the probe: %w", err)
	}
	keys := make([]int64, min(maxProbeBatchRows, maxProbeBatchBytes/rowBytes+1))
	contents := make([][]byte, len(keys))
	for index := range contents {
		contents[index] = make([]byte, rowBytes)
		_, _ = cryptorand.Read(contents[index]) // It never fails.
	}
	rowCount, startTime := 0, time.Now()
	for ; time.Since(startTime) < sampleDuration; rowCount += len(keys) {
		// Each key has a range of its own, because one statement cannot write a row twice.
		rangeLength := int64(probeKeyCount / len(keys))
		for index := range keys {
			keys[index] = int64(index)*rangeLength + rand.Int64N(rangeLength)
		}
		if _, err := transaction.Exec(ctx, fmt.Sprintf(probeWriteSQL, schema), keys, contents); err != nil {
			return 0, fmt.Errorf("write the table of the probe: %w", err)
		}
	}
	return float64(rowCount) / time.Since(startTime).Seconds(), nil
}
