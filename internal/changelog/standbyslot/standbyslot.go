// Package standbyslot keeps a copy's replication slots on its PostgreSQL 16 standbys, so that a failover leaves no gap.
// Later versions synchronize slots themselves, which it only hastens, and an earlier standby cannot create one.
//
// A standby's slot never passes the primary's, so after a promotion it repeats transactions and skips none. One that
// was created too recently is ahead of its reader, which detects that as it does for any other slot.
package standbyslot

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	component = "standby slot"
	// advanceInterval bounds the WAL that a reader decodes again after a failover.
	advanceInterval = 2 * time.Second
	// idleFactor limits the share of a standby's processor. Each advance reads the WAL from the oldest open transaction on.
	idleFactor = 4
	// A server that is no standby can become one at any time, but its version changes only with an upgrade.
	standbyCheckInterval = 5 * time.Second
	versionCheckInterval = 10 * time.Minute
)

// Service is part of an agent.
type Service struct{ env *host.Environment }

// New returns the service for the copy of env.
func New(env *host.Environment) (*Service, error) { return &Service{env: env}, nil }

// Run maintains each slot on each standby that the connection string lists, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	addresses, err := postgres.ListAddresses(s.env.GetDatabase())
	if len(addresses) < 2 {
		return err
	}
	var group sync.WaitGroup
	for _, address := range addresses {
		for _, purpose := range []control.SlotPurpose{control.SlotLog, control.SlotHasher} {
			name := control.GetSlotName(purpose, s.env.GetOwnCopyIdentity())
			group.Go(func() {
				host.RunWithRetry(ctx, s.env.Logger, fmt.Sprintf("keep slot %s on standby %s", name, address),
					func(ctx context.Context) error { return s.maintainWhileRunning(ctx, address, name) })
			})
		}
	}
	group.Wait()
	return nil
}

func (s *Service) maintainWhileRunning(ctx context.Context, address, name string) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.env.Node.Site) }
	if _, err := topology.WaitUntil(ctx, s.env.Topology, isRunning); err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, isRunning)
	defer cancel()
	delay, err := s.maintainSlot(ctx, address, name)
	if ctx.Err() != nil {
		return nil
	}
	_ = host.Sleep(ctx, delay)
	return err
}

// maintainSlot returns the delay before the next call, once the server at address is no standby of version 16 or later.
func (s *Service) maintainSlot(ctx context.Context, address, name string) (time.Duration, error) {
	standby, err := postgres.ConnectToStandby(ctx, s.env.GetDatabase(), address, component)
	if err != nil {
		return standbyCheckInterval, nil // The server is the primary, or status reports it as unreachable.
	}
	defer postgres.Close(standby)
	version := dialect.GetVersion(standby.PgConn())
	if version < 16 {
		return versionCheckInterval, nil
	}
	primary, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return standbyCheckInterval, nil
	}
	defer postgres.Close(primary)
	slot := &standbySlot{
		primary: primary, standby: standby, database: s.env.GetDatabase(), address: address, name: name, candidateName: name + "_candidate",
		canKeepSlotsSQL: control.FormatCanKeepSlots(s.env.Config.Schema.AllowUnlimitedSlotSize),
	}
	takeStep := slot.synchronize
	if version > 16 {
		takeStep = slot.hastenSynchronization
	}
	for {
		startTime := time.Now()
		err := takeStep(ctx)
		if err == nil {
			err = host.Sleep(ctx, max(advanceInterval, idleFactor*min(time.Since(startTime), time.Minute)))
		}
		if errors.Is(err, errPromoted) || primary.IsClosed() || standby.IsClosed() {
			return advanceInterval, nil
		} else if err != nil {
			return standbyCheckInterval, err
		}
	}
}
