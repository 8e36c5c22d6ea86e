package cutover

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/topology"
)

// operatorAbortPrefix starts the reason of Operator.Abort.
const operatorAbortPrefix = "aborted by operator "

// finalError is a cause of an abort after which the command makes no further attempt.
type finalError struct{ error }

// abortAttempt returns a state in which attempt is decided, as aborted unless it was already committed.
func abortAttempt(ctx context.Context, store topology.Store, attempt uint64, cause error) (topology.State, error) {
	state, err := store.Update(ctx, func(state *topology.State) error {
		if err := state.AbortCutover(attempt, cause.Error()); err != nil {
			return err
		}
		_, state.Cutover.IsAbortFinal = errors.AsType[finalError](cause)
		return nil
	})
	if errors.Is(err, topology.ErrAlreadyDecided) {
		return state, nil
	}
	return state, err
}

// permitsRetry reports whether another attempt may follow an aborted one. A command or coordinator
// of the first release does not store IsAbortFinal, and marks an operator's abort only by its reason.
func (o Outcome) permitsRetry() bool {
	return !o.IsAbortFinal && !strings.HasPrefix(o.AbortReason, operatorAbortPrefix)
}

func (o Outcome) describeAbort() string {
	return fmt.Sprintf("attempt %d was aborted and site %s is still the primary: %s",
		o.Attempt, o.PrimarySite, o.AbortReason)
}
