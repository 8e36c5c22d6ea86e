package snapshot

import (
	"context"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const visibilityPollInterval = time.Millisecond

// WaitUntilVisible waits for committed transactions, which can still be waiting for the synchronous standby. It modifies xids.
func WaitUntilVisible(ctx context.Context, querier postgres.Querier, xids []change.XID) error {
	for delay := time.Duration(0); len(xids) > 0; delay = visibilityPollInterval {
		time.Sleep(delay)
		current, err := ReadCurrent(ctx, querier)
		if err != nil {
			return err
		}
		xids = slices.DeleteFunc(xids, current.IsVisible)
	}
	return nil
}
