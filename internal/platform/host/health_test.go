package host

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/version"
)

func TestOnlyALastingPermanentErrorMakesTheNodeUnhealthy(t *testing.T) {
	for attemptError, isUnhealthyExpected := range map[error]bool{
		&pgconn.PgError{Code: pgerrcode.InvalidPassword}:  true,
		postgres.ErrOtherCopy:                             true,
		version.NewFormatError("file", 2, 1):              true,
		&pgconn.PgError{Code: pgerrcode.CannotConnectNow}: false,
		io.ErrUnexpectedEOF:                               false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var health Health
			var isFixed atomic.Bool
			go RunWithRetry(WithHealth(
				t.Context(), &health,
			), slog.New(slog.DiscardHandler), "replicate", func(ctx context.Context) error {
				if isFixed.Load() {
					<-ctx.Done()
				}
				return fmt.Errorf("connect: %w", attemptError)
			})
			time.Sleep(permanentFailurePeriod / 2)
			require.NoError(t, health.CheckOperations(), attemptError)
			time.Sleep(permanentFailurePeriod)
			require.Equal(t, isUnhealthyExpected, health.CheckOperations() != nil, attemptError)
			isFixed.Store(true)
			time.Sleep(2 * failureExpiry)
			require.NoError(t, health.CheckOperations(), attemptError)
		})
	}
}
