package estimate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const readEndpoint rpc.Endpoint[rpc.Empty, ReadSample] = "/estimate/read"

const (
	sampleDuration  = 500 * time.Millisecond
	maxSampleTables = 8
	// minTableBytes leaves out the tables whose sample would measure round trips.
	minTableBytes = 16 << 20
	// maxPageBytes leaves out the tables in which one heap page refers to too many out-of-line bytes.
	maxPageBytes = 64 << 20
	// maxCompressedBytes is the part of its rows that each connection compresses.
	maxCompressedBytes = 1 << 20
)

// ReadSample describes a read of random pages of the largest tables, on as many connections as a scrub uses.
type ReadSample struct {
	// BytesPerSecond counts stored bytes, as preflight.Volume does.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// CompressedFraction is the size of the rows on a link, divided by their stored size.
	CompressedFraction float64 `json:"compressed_fraction"`
}

func (s sampler) measureReads(ctx context.Context, _ rpc.Empty) (ReadSample, error) {
	conns, closeConnections, err := s.openConnections(ctx, s.env.Config.Scrub.Workers)
	defer closeConnections()
	if err != nil {
		return ReadSample{}, err
	}
	tables, err := s.selectTables(ctx, conns[0])
	if err != nil || len(tables) == 0 {
		return ReadSample{}, err
	}
	var storedBytes, seconds, compressedBytes float64
	for _, table := range tables {
		samples := make([]pageSample, len(conns))
		var group errgroup.Group
		for index, conn := range conns {
			group.Go(func() error {
				return samples[index].readTable(ctx, conn, table, sampleDuration/time.Duration(len(tables)))
			})
		}
		if err := group.Wait(); err != nil {
			return ReadSample{}, err
		}
		var pagesPerSecond, pageCount, sampleBytes float64
		for _, sample := range samples {
			pagesPerSecond += float64(sample.pageCount) / sample.duration.Seconds()
			pageCount, sampleBytes = pageCount+float64(sample.pageCount), sampleBytes+sample.compressedBytes
		}
		storedBytes += float64(table.SizeBytes)
		seconds += float64(table.PageCount) / pagesPerSecond
		compressedBytes += float64(table.PageCount) / pageCount * sampleBytes
	}
	return ReadSample{int64(storedBytes / seconds), compressedBytes / storedBytes}, nil
}

func (s sampler) selectTables(ctx context.Context, conn *pgx.Conn) ([]*catalog.Table, error) {
	tables, err := catalog.LoadTables(ctx, conn, s.env.Config.Schema.Exclude)
	if err == nil {
		err = catalog.MeasureSizes(ctx, conn, tables)
	}
	tables = slices.DeleteFunc(tables, func(table *catalog.Table) bool {
		return table.SizeBytes < minTableBytes || table.SizeBytes > maxPageBytes*table.PageCount
	})
	slices.SortFunc(tables, func(a, b *catalog.Table) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
	return tables[:min(len(tables), maxSampleTables)], err
}

// pageSample is what one connection has read of one table.
type pageSample struct {
	pageCount       int64
	duration        time.Duration
	compressedBytes float64
}

// readTable hashes the rows of ever longer page ranges until minDuration has passed.
func (p *pageSample) readTable(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, minDuration time.Duration,
) error {
	var row change.Tuple
	var retainedRows []byte
	var rowBytes float64
	hashRow := func(values []change.Value) error {
		row = change.AppendTuple(row[:0], values...)
		rowhash.HashBytes(row)
		rowBytes += float64(len(row))
		if len(retainedRows) < maxCompressedBytes {
			retainedRows = append(retainedRows, row...)
		}
		return nil
	}
	err := snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) (err error) {
		for startTime := time.Now(); err == nil && p.duration < minDuration && p.pageCount < table.PageCount; {
			length := p.pageCount/2 + 1
			startPage := rand.Int64N(table.PageCount - length + 1)
			err = reader.ReadPages(ctx, uint32(startPage), uint32(startPage+length), hashRow)
			p.pageCount, p.duration = p.pageCount+length, time.Since(startTime)
		}
		return err
	})
	if err != nil {
		return err
	}
	message, err := compressed.Marshal(retainedRows)
	p.compressedBytes = rowBytes * float64(len(message)) / float64(max(len(retainedRows), 1))
	return err
}
