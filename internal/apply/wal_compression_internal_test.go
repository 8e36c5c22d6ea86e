package apply

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestPageImagesUseZstandardOnlyWhileCommitsWaitForTheWAL(t *testing.T) {
	t.Parallel()
	conn, err := Connect(t.Context(), postgres.Database{DSN: pgtest.Start(t, pgtest.WithVersion(15)).DSN()}, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)
	pipeline, writer, now := &Pipeline{}, newSession(conn), time.Now()
	for _, phase := range []struct {
		duration, interval time.Duration
		expected           string
	}{
		{time.Millisecond, time.Millisecond, "lz4"}, {100 * time.Millisecond, time.Second, "lz4"},
		{800 * time.Millisecond, time.Second, "zstd"}, {5 * time.Millisecond, time.Second, "lz4"},
	} {
		for range 4 * commitAverageLength {
			now = now.Add(phase.interval)
			pipeline.history.commitAverages.addCommit(phase.duration, now)
		}
		require.NoError(t, writer.executeSQL(t.Context(), pipeline.formatBegin(writer)))
		var method string
		require.NoError(t, conn.QueryRow(t.Context(), "SHOW wal_compression").Scan(&method))
		require.Equal(t, phase.expected, method, "%+v", phase)
		require.NoError(t, writer.executeSQL(t.Context(), "COMMIT"))
	}
}
