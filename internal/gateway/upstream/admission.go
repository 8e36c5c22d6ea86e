package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	// continuityTimeout is below monitorTimeout.
	continuityTimeout = 3 * time.Second
	// synchronousCommitSQL returns once the synchronous standby holds every earlier commit.
	synchronousCommitSQL = "SELECT set_config('synchronous_commit', 'on', true), pg_logical_emit_message(true, " +
		"'lagproof.gateway', '')"
)

// ErrFormerPrimary reports a server whose epoch is known to have ended.
var ErrFormerPrimary = errors.New("not the primary")

// Requirement is what a server must satisfy before it receives a client connection.
type Requirement struct {
	// IsDurable requires that this run of the server has completed a synchronous commit.
	IsDurable bool
	// Epoch, unless 0, requires that the fence has accepted this epoch during this run of the server.
	Epoch uint64
}

func (c *Copy) admitServer(ctx context.Context, current *monitor, requirement Requirement) error {
	if err := c.checkIdentity(ctx, current); err != nil || !requirement.IsDurable {
		return err
	}
	if err := current.commitOnce(ctx); err != nil {
		return err
	}
	if requirement.Epoch == 0 || requirement.Epoch == current.acceptedEpoch {
		return nil
	}
	if err := current.checkEpochIsLatest(requirement.Epoch); err != nil {
		return err
	}
	if isInstalled, err := current.checkInstalled(ctx); !isInstalled {
		return err
	}
	// A closed fence still admits logins and the end of prepared transactions.
	var mode string
	var epoch uint64
	err := current.connection.QueryRow(ctx, "SELECT mode, epoch FROM lagproof.fence").Scan(&mode, &epoch)
	if err != nil {
		return fmt.Errorf("read the fence of %s: %w", current.run.host.address, err)
	}
	if epoch != requirement.Epoch || mode != string(fence.ModeOpen) && mode != string(fence.ModeClosed) {
		return fmt.Errorf("server %s is not the primary of epoch %d: its fence has mode %q and epoch %d",
			current.run.host.address, requirement.Epoch, mode, epoch)
	}
	current.acceptedEpoch = epoch
	return nil
}

// checkEpochIsLatest refuses a former primary that was restored from a backup. Its fence is open at the
// old epoch, which a gateway that missed the cutover would otherwise accept.
func (m *monitor) checkEpochIsLatest(epoch uint64) error {
	if epoch < m.latestEpoch {
		return fmt.Errorf("server %s is %w: epoch %d has replaced epoch %d",
			m.run.host.address, ErrFormerPrimary, m.latestEpoch, epoch)
	}
	return nil
}

// checkIdentity refuses an empty, pre-migration or unrelated database at the copy's address, whose writes
// would be acknowledged but never replicated.
func (c *Copy) checkIdentity(ctx context.Context, current *monitor) (err error) {
	if current.identity == c.identity || !c.isMigrationRunning() {
		return nil
	}
	current.identity, err = postgres.ReadIdentity(ctx, current.connection.PgConn())
	if err != nil || current.identity == c.identity {
		return err
	}
	if len(c.hosts) > 1 {
		// Another host may have the copy.
		postgres.Close(current.connection)
	}
	return fmt.Errorf("the database at %s is not %s: lagproof.identity is %q",
		current.run.host.address, c.identity, current.identity)
}

// commitOnce waits for one synchronous commit. After a restart, transactions that the standby never
// confirmed are visible; a later confirmed commit proves that the standby holds them too.
func (m *monitor) commitOnce(ctx context.Context) error {
	if m.hasCommitted {
		return nil
	}
	if _, err := m.connection.Exec(ctx, synchronousCommitSQL); err != nil {
		return fmt.Errorf("wait for a synchronous commit on %s: %w", m.run.host.address, err)
	}
	if err := control.WaitForLogContinuity(ctx, m.connection, continuityTimeout); err != nil {
		return fmt.Errorf("wait for the log store to check %s: %w", m.run.host.address, err)
	}
	m.hasCommitted = true
	return nil
}

// IsSuperseded reports whether the copy is known to have lost its role as the primary of epoch without a cutover.
func (c *Copy) IsSuperseded(ctx context.Context, epoch uint64) bool {
	var state fence.State
	err := c.useMonitor(ctx, func(ctx context.Context, current *monitor) (err error) {
		state, err = fence.Read(ctx, current.connection)
		return err
	})
	return err == nil && state.Phase == fence.PhaseSuperseded && state.Epoch > epoch
}

// WaitForFence is fence.WaitUntilOpen on the monitor connection.
func (c *Copy) WaitForFence(
	ctx context.Context, epoch, decidedAttempt uint64, timeout time.Duration,
) (isOpen bool, err error) {
	err = c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		isOpen = false
		if err := cmp.Or(c.checkIdentity(ctx, current), current.checkEpochIsLatest(epoch)); err != nil {
			return err
		}
		isInstalled, err := current.checkInstalled(ctx)
		isOpen = err == nil
		if isInstalled {
			if isOpen, err = fence.WaitUntilOpen(ctx, current.connection, epoch, decidedAttempt, timeout); isOpen {
				current.acceptedEpoch = epoch
			}
		}
		return err
	})
	return isOpen, err
}
