package scrub

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// scaledRowCount fills the smallest Bloom filter as 1.5 billion rows fill the largest.
const scaledRowCount = 1_500_000_000 / (maxFilterSize / minFilterSize)

// scaledIndex is an index of scaledRowCount rows.
type scaledIndex struct {
	indexDefinition
	server *pgtest.Server
	// runCount is the number of runs of amcheck in the sessions of openSession.
	runCount int
}

func newScaledIndex(t testing.TB) *scaledIndex {
	server := pgtest.Start(t, pgtest.WithVersion(15))
	pgtest.Exec(t, server.DSN(), fmt.Sprintf(`
		CREATE EXTENSION amcheck;
		CREATE SCHEMA lagproof;
		CREATE FUNCTION lagproof.get_search_path(regclass) RETURNS text RETURN 'pg_catalog';
		CREATE UNLOGGED TABLE item AS SELECT (1::bigint << 60) + generate_series(1, %d) AS id;
		CREATE INDEX item_key ON item (id)`, scaledRowCount))
	return &scaledIndex{indexDefinition: findItemIndex(t, server.DSN()), server: server}
}

func (s *scaledIndex) openSession(t testing.TB) *indexSession {
	session := openTestSession(t, s.server.DSN(), "")
	session.filterSize = minFilterSize
	session.waitForBytes = func(context.Context, int) error {
		s.runCount++
		return nil
	}
	return session
}

// damageHeapPointer makes one entry point to a neighbor of its row.
func (s *scaledIndex) damageHeapPointer(t testing.TB) {
	path := filepath.Join(s.server.Config().DataDirectory,
		pgtest.QueryValue[string](t, s.server.DSN(), "SELECT pg_relation_filepath('item_key')"))
	s.server.RunWhileStopped(t, func() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		// An entry has a block number of 4 bytes, an item number of 2, flags of 2, and the key.
		keyOffset := bytes.Index(content, binary.NativeEndian.AppendUint64(nil, 1<<60+42))
		require.Equal(t, uint16(42), binary.NativeEndian.Uint16(content[keyOffset-4:]))
		binary.NativeEndian.PutUint16(content[keyOffset-4:], 43)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	})
}

func TestCheckOfALargeIndexRepeatsUntilAMissIsImprobable(t *testing.T) {
	t.Parallel()
	index := newScaledIndex(t)
	var progress checkProgress
	require.NoError(t, index.openSession(t).checkIndex(t.Context(), index.indexDefinition, &progress))
	require.Equal(t, 6, index.runCount)
	require.InDelta(t, 0.00026, 1-progress.detectionProbability, 0.00003, "one run misses 25.3%")

	// Twelve runs make the test fail by chance less often than once in ten million times.
	index.damageHeapPointer(t)
	session := index.openSession(t)
	err := session.checkIndex(t.Context(), index.indexDefinition, &checkProgress{})
	if err == nil {
		err = session.checkIndex(t.Context(), index.indexDefinition, &checkProgress{})
	}
	require.True(t, postgres.IsCorruption(err), err)
}

// BenchmarkIndexCheckMissRate counts how often a wrong heap pointer goes unnoticed, in single runs and in whole checks.
func BenchmarkIndexCheckMissRate(b *testing.B) {
	index := newScaledIndex(b)
	index.damageHeapPointer(b)
	session := index.openSession(b)
	var checkCount, detectionCount float64
	for ; b.Loop(); checkCount++ {
		if err := session.checkIndex(b.Context(), index.indexDefinition, &checkProgress{}); err != nil {
			require.True(b, postgres.IsCorruption(err), err)
			detectionCount++
		}
	}
	b.ReportMetric(1-detectionCount/float64(index.runCount), "misses/run")
	b.ReportMetric(1-detectionCount/checkCount, "misses/check")
}

func TestLibraryThatFailsToLoadIsNoDamage(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	dsn := server.DSN()
	server.ExecThenBreakLibrary(t, `
		CREATE EXTENSION amcheck;
		CREATE SCHEMA lagproof;
		CREATE FUNCTION lagproof.get_search_path(regclass) RETURNS text RETURN 'pg_catalog';
		CREATE TABLE item AS SELECT 'name' AS name;
		CREATE INDEX item_key ON item (soundex(name))`)

	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "SELECT soundex(name) FROM item")
	require.ErrorContains(t, err, "could not load library")
	require.False(t, isDamage(err), "a read of the rows")

	record := indexRecord{indexDefinition: findItemIndex(t, dsn)}
	require.ErrorContains(t, newTestChecker(t, dsn).checkIndex(t.Context(), &record, heapSummary{}), "could not load library")
	require.False(t, record.IsDamaged)
	require.Zero(t, record.VerifiedAt)
}
