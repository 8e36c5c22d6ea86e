package scrub

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// amcheck adds each index entry, with its heap pointer, to a Bloom filter, and then looks up each row in it. A false
// positive hides an absent or wrong entry: in the largest filter, with 1.5 billion rows, one time in four. Each run has
// a new hash seed, so the probabilities of several runs multiply.
const (
	// maxMissProbability bounds the probability that a completed check has missed one absent or wrong entry.
	maxMissProbability = 0.001
	// minFilterSize and maxFilterSize are PostgreSQL's bounds. Between them it allocates two bytes for each entry.
	minFilterSize = 1 << 20
	maxFilterSize = 512 << 20
	// maxRunCount is the number of runs beyond which a rebuild is cheaper. It is reached at about 8 billion entries.
	maxRunCount = 40
	// maxHashCount is MAX_HASH_FUNCS of PostgreSQL's bloomfilter.c.
	maxHashCount = 10
)

// measureIndexSQL returns the sizes of table $1 and index $2, and amcheck's estimate of the number of entries.
const measureIndexSQL = `
	SELECT coalesce(pg_relation_size($1::oid), 0), index_bytes,
		greatest(index_bytes / page_size * ((page_size - 40) / 6 / 3), (SELECT reltuples::bigint FROM pg_class WHERE oid = $2), 1)
	FROM coalesce(pg_relation_size($2::oid), 0) AS index_bytes, CAST(current_setting('block_size') AS bigint) AS page_size`

var (
	// filterFillPattern matches a debug message, which the server does not translate.
	filterFillPattern = regexp.MustCompile(`with bitset ([0-9.]+)% set$`)

	errFilterIsFull = errors.New("it has too many entries for amcheck's Bloom filter")
)

// indexSize is the result of measureIndexSQL.
type indexSize struct {
	tableBytes, indexBytes, entryCount int64
}

// getReadBytes returns what one run of amcheck, or a rebuild, reads.
func (s indexSize) getReadBytes() int64 { return s.tableBytes + s.indexBytes }

// getHashCount returns the number of hash functions that the server chooses for a filter of at most filterSize bytes.
func (s indexSize) getHashCount(filterSize int64) float64 {
	byteCount := max(minFilterSize, min(filterSize, 2*s.entryCount))
	bitCount := 8 << (bits.Len64(uint64(byteCount)) - 1)
	return max(1, min(math.RoundToEven(math.Ln2*float64(bitCount)/float64(s.entryCount)), maxHashCount))
}

func (s *indexSession) measureIndex(ctx context.Context, index indexDefinition) (size indexSize, err error) {
	err = s.conn.QueryRow(ctx, measureIndexSQL, index.TableOID, index.OID).
		Scan(&size.tableBytes, &size.indexBytes, &size.entryCount)
	return size, err
}

// recordNotice sets s.filterFill.
func (s *indexSession) recordNotice(_ *pgconn.PgConn, notice *pgconn.Notice) {
	if match := filterFillPattern.FindStringSubmatch(notice.Message); match != nil && notice.File == "verify_nbtree.c" {
		const roundingError = 0.005
		if percent, err := strconv.ParseFloat(match[1], 64); err == nil {
			s.filterFill = (percent + roundingError) / 100
		}
	}
}

// runAmcheck verifies the structure of a B-tree, and that it has an entry for every row of its table. It returns the
// probability with which it has missed the absence of one entry.
func (s *indexSession) runAmcheck(ctx context.Context, index indexDefinition) (missProbability float64, err error) {
	before, err := s.measureIndex(ctx, index)
	if err != nil {
		return 1, err
	}
	if err := s.waitForBytes(ctx, int(before.getReadBytes())); err != nil {
		return 1, err
	}
	s.filterFill = 0
	err = s.runYielding(ctx, index, fmt.Sprintf(
		"SET LOCAL maintenance_work_mem = '%dB'; SET LOCAL client_min_messages = debug1; SELECT %s(%d::pg_catalog.regclass, true)",
		s.filterSize, s.checkFunction, index.OID))
	if err != nil {
		return 1, err
	}
	if s.filterFill == 0 {
		return 1, errors.New("amcheck did not report how full its Bloom filter was")
	}
	// The server sized its filter between the two measurements.
	after, err := s.measureIndex(ctx, index)
	return math.Pow(s.filterFill, min(before.getHashCount(s.filterSize), after.getHashCount(s.filterSize))), err
}

// checkProgress sums up the completed runs of one check. Its zero value has none.
type checkProgress struct {
	startTime time.Time
	// detectionProbability is the probability that they would have found the absence of one entry.
	detectionProbability float64
}

// checkIndex repeats runAmcheck until a miss is less probable than maxMissProbability. After an error, progress lets a
// later call continue.
func (s *indexSession) checkIndex(ctx context.Context, index indexDefinition, progress *checkProgress) error {
	if progress.detectionProbability == 0 {
		progress.startTime = time.Now()
	}
	for 1-progress.detectionProbability >= maxMissProbability {
		missProbability, err := s.runAmcheck(ctx, index)
		if err != nil {
			return err
		}
		if math.Pow(missProbability, maxRunCount) >= maxMissProbability {
			return errFilterIsFull
		}
		progress.detectionProbability = 1 - (1-progress.detectionProbability)*missProbability
	}
	return nil
}
