package upstream

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	emitMessageSQL = "pg_logical_emit_message(true, 'lagproof.gateway', '')"
	// synchronousCommitSQL returns once the synchronous standby holds every earlier commit.
	synchronousCommitSQL = "SELECT set_config('synchronous_commit', 'on', true), " + emitMessageSQL
)

// Requirement is what a server must satisfy before it receives a client connection.
type Requirement struct {
	// IsDurable requires that this run of the server has completed a synchronous commit, and that a log store has
	// confirmed it.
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
	if err := current.checkConfirmation(ctx); err != nil {
		return err
	}
	if time.Since(c.promotionSeenAt) < StandbyLeaseDuration {
		return fmt.Errorf("server %s was just promoted, and another gateway may still read its predecessor", current.run.host.address)
	}
	if requirement.Epoch == 0 || requirement.Epoch == current.acceptedEpoch {
		return nil
	}
	observation, err := current.waitForFence(ctx, requirement.Epoch, 0, 0)
	switch state, address := observation.State, current.run.host.address; {
	case err != nil:
		return fmt.Errorf("read the fence of %s: %w", address, err)
	case observation.IsSuperseded:
		return fmt.Errorf("server %s is not the primary: a later epoch has replaced epoch %d", address, requirement.Epoch)
	// A closed fence still admits logins and the end of prepared transactions.
	case observation.IsOpen, state.Mode == fence.ModeClosed && state.Epoch == requirement.Epoch:
		return nil
	default:
		return fmt.Errorf("server %s is not the primary of epoch %d: its fence has mode %q and epoch %d",
			address, requirement.Epoch, state.Mode, state.Epoch)
	}
}

// checkIdentity refuses an empty, pre-migration or unrelated database at the copy's address, whose writes
// would be acknowledged but never replicated.
func (c *Copy) checkIdentity(ctx context.Context, current *monitor) (err error) {
	if current.identity == c.identity || !c.isMigrationRunning() {
		return nil
	}
	current.identity, err = postgres.ReadUsableIdentity(ctx, current.connection.PgConn(), c.identity)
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
	m.hasCommitted = true
	return nil
}

// checkConfirmation fails until a log store has confirmed this run of the server. The fence refuses only writes before.
func (m *monitor) checkConfirmation(ctx context.Context) (err error) {
	if m.isConfirmed {
		return nil
	}
	// Every waiting client repeats this call.
	if err = control.ErrUnconfirmed; time.Since(m.unconfirmedAt) > sharedFailureDuration {
		err = control.CheckLogContinuity(ctx, m.connection)
		m.isConfirmed, m.unconfirmedAt = err == nil, time.Now()
	}
	if err != nil {
		return fmt.Errorf("check server %s: %w", m.run.host.address, err)
	}
	return nil
}

// WaitForFence is fence.WaitUntilOpen on the monitor connection.
func (c *Copy) WaitForFence(
	ctx context.Context, epoch, decidedAttempt uint64, timeout time.Duration,
) (observation fence.Observation, err error) {
	err = c.useMonitor(ctx, func(ctx context.Context, current *monitor) (err error) {
		if err = c.checkIdentity(ctx, current); err == nil {
			observation, err = current.waitForFence(ctx, epoch, decidedAttempt, timeout)
		}
		return err
	})
	return observation, err
}

func (m *monitor) waitForFence(
	ctx context.Context, epoch, decidedAttempt uint64, timeout time.Duration,
) (fence.Observation, error) {
	if epoch < m.latestEpoch {
		// A former primary that was restored from a backup has a fence that is open at the old epoch.
		return fence.Observation{IsSuperseded: true, MayHaveSuccessor: true}, nil
	}
	if isInstalled, err := m.checkInstalled(ctx); !isInstalled {
		return fence.Observation{IsOpen: err == nil}, err
	}
	observation, err := fence.WaitUntilOpen(ctx, m.connection, epoch, decidedAttempt, timeout)
	if observation.IsOpen {
		m.acceptedEpoch = epoch
	}
	return observation, err
}
