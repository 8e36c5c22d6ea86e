package host

import (
	"context"
	"log/slog"
	"time"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// repeatLogInterval is how often an unchanged error is logged again.
	repeatLogInterval = 30 * time.Second
)

// RunWithRetry calls attempt again and again until ctx ends: at once after nil, and with a capped
// backoff after an error, which it logs and reports to the Health of ctx. An attempt with nothing to do must block.
func RunWithRetry(ctx context.Context, logger *slog.Logger, operation string, attempt func(context.Context) error) {
	var lastMessage string
	var lastLogTime time.Time
	backoff := Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		startTime := time.Now()
		err := attempt(ctx)
		recordResult(ctx, operation, err)
		if err == nil || time.Since(startTime) > maxRetryDelay {
			backoff.Reset()
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if err.Error() != lastMessage || time.Since(lastLogTime) > repeatLogInterval {
			lastMessage, lastLogTime = err.Error(), time.Now()
			logger.Warn("operation failed and will be retried", "operation", operation, "error", lastMessage)
		}
		_ = backoff.Sleep(ctx)
	}
}

// Sleep waits for duration, or returns the error of ctx if it ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	_, err := ReceiveValue(ctx, time.After(duration))
	return err
}
