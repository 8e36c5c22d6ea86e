package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/version"
)

const (
	// permanentFailurePeriod is how long an operation fails with permanent errors before the node is unhealthy.
	permanentFailurePeriod = 30 * time.Second
	// failureExpiry is the time without a failure after which an attempt that has not returned counts as working.
	failureExpiry = 15 * time.Second
)

// transientSQLStatePattern matches the classes that end by themselves: connection, transaction state, which includes
// the fence's refusals, rollback, resources, locks and shutdown.
var transientSQLStatePattern = regexp.MustCompile(`^(08|25|40|53|55|57)`)

// Health holds the operations of a node that fail with an error that no retry can remove. The zero value is healthy.
type Health struct {
	mutex    sync.Mutex
	failures map[string]failure
}

type failure struct {
	firstTime, lastTime time.Time
	err                 error
}

type healthKey struct{}

// WithHealth returns a context under which RunWithRetry reports to health.
func WithHealth(ctx context.Context, health *Health) context.Context {
	return context.WithValue(ctx, healthKey{}, health)
}

// isPermanent reports whether only an operator can remove err. The outage of a server, a link or another node is not
// permanent.
func isPermanent(err error) bool {
	if sqlState := postgres.GetSQLState(err); sqlState != "" {
		return !transientSQLStatePattern.MatchString(sqlState)
	}
	causes := []error{postgres.ErrOtherCopy, version.ErrOtherFormat, fs.ErrPermission, syscall.EROFS, exec.ErrNotFound}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// recordResult takes the result of one attempt of operation.
func recordResult(ctx context.Context, operation string, err error) {
	h, isFound := ctx.Value(healthKey{}).(*Health)
	if !isFound {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil || !isPermanent(err) {
		delete(h.failures, operation)
		return
	}
	current := h.failures[operation]
	if time.Since(current.lastTime) > failureExpiry {
		current.firstTime = time.Now()
	}
	current.lastTime, current.err = time.Now(), err
	if h.failures == nil {
		h.failures = map[string]failure{}
	}
	h.failures[operation] = current
}

// CheckOperations returns one error for each operation that has failed for permanentFailurePeriod. They omit
// the server's and the file system's messages, because the health check needs no authentication.
func (h *Health) CheckOperations() (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, operation := range slices.Sorted(maps.Keys(h.failures)) {
		current := h.failures[operation]
		if time.Since(current.lastTime) > failureExpiry ||
			current.lastTime.Sub(current.firstTime) < permanentFailurePeriod {
			continue
		}
		cause := "a permanent error"
		if sqlState := postgres.GetSQLState(current.err); sqlState != "" {
			cause = "SQLSTATE " + sqlState
		}
		err = errors.Join(err, fmt.Errorf("operation %q keeps failing with %s; see the node's log", operation, cause))
	}
	return err
}
