package estimate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestLongestTransactionIsAnOpenOneOrARecordedWrite(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t, pgtest.WithSetting("shared_preload_libraries", "pg_stat_statements")).DSN()
	conn := pgtest.Connect(t, dsn)
	readSeconds := func() float64 {
		seconds, err := readLongestTransaction(t.Context(), conn)
		require.NoError(t, err)
		return seconds
	}
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int)")
	pgtest.Exec(t, dsn, "INSERT INTO item SELECT 1 FROM pg_sleep(0.2)")
	require.Zero(t, readSeconds())

	pgtest.Exec(t, dsn, "CREATE EXTENSION pg_stat_statements")
	require.GreaterOrEqual(t, readSeconds(), 0.2)

	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "BEGIN; INSERT INTO item VALUES (2); SELECT pg_sleep(0.5)")
	require.NoError(t, err)
	require.GreaterOrEqual(t, readSeconds(), 0.5)
}

func TestSlotOutlastsABreakAndTwiceTheLongestTransaction(t *testing.T) {
	t.Parallel()
	for seconds, expectedBytes := range map[float64]int64{10: 600e6, 3600: 7200e6} {
		sample := ChangeSample{WALBytesPerSecond: 1e6, LongestTransactionSeconds: seconds}
		measurements := Measurements{Changes: map[string]ChangeSample{"first": sample}}
		require.Equal(t, expectedBytes, ComputeCapacity(measurements, "source", Estimate{}).SlotBytes)
	}
}
