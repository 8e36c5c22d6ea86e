package backfill

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// replayingServer answers replayQuery with true from replayTime on, and every other query with zero values.
type replayingServer struct {
	postgres.Querier
	replayTime time.Time
}

func (s replayingServer) QueryRow(context.Context, string, ...any) pgx.Row { return s }

func (s replayingServer) Scan(destinations ...any) error {
	if hasReplayed, isReplayQuery := destinations[0].(*bool); isReplayQuery {
		*hasReplayed = !time.Now().Before(s.replayTime)
	}
	return nil
}

// The cluster tests use longer timeouts. These tests check the default limits on a virtual clock.
func TestDefaultTimeoutAcceptsOnlyAStandbyWithinThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := standby{primary: replayingServer{}, timeouts: DefaultStandbyTimeouts}
		for lag, expected := range map[time.Duration]error{0: nil, 2900 * time.Millisecond: nil, 3001 * time.Millisecond: errStandbyLags} {
			require.Equal(t, expected, server.waitForReplay(t.Context(), replayingServer{replayTime: time.Now().Add(lag)}), lag)
		}
	})
}

func TestFailedStandbyIsSkippedForAtMostAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := standby{logger: slog.New(slog.DiscardHandler)}
		for _, cause := range []error{errStandbyLags, errStandbyIsIdle} {
			server.recordFailure(cause)
			time.Sleep(time.Second)
			require.False(t, server.isUsable(), cause)
			time.Sleep(time.Minute - time.Second + time.Nanosecond)
			require.True(t, server.isUsable(), cause)
		}
	})
}
