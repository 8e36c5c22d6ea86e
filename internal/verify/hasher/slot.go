package hasher

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// PrepareSlotRequest names a cutover attempt.
type PrepareSlotRequest struct {
	Attempt uint64 `json:"attempt"`
}

// PrepareSlotEndpoint creates, on the source of a cutover attempt, the slot that feeds its hasher once
// it is a replica. The slot is dropped if the attempt is aborted.
const PrepareSlotEndpoint rpc.Endpoint[PrepareSlotRequest, rpc.Empty] = "/hasher/prepare-slot"

func (s *Service) prepareSlot(ctx context.Context, request PrepareSlotRequest) (rpc.Empty, error) {
	_, err := topology.WaitUntil(ctx, s.env.Topology, func(state topology.State) bool {
		return state.Cutover.Attempt >= request.Attempt
	})
	if err != nil {
		return rpc.Empty{}, err
	}
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	if state, _ := s.env.Topology.Get(); !state.IsPreparing(request.Attempt) || !s.needsSlot(state) {
		return rpc.Empty{}, rpc.Errorf(rpc.CodeRefused, "site %s is not the source of a preparing cutover attempt %d",
			s.env.Node.Site, request.Attempt)
	}
	_, err = capture.CreateSlot(ctx, s.pool, s.slotName)
	return rpc.Empty{}, err
}

// needsSlot reports whether the copy is a replica or may be about to become one.
func (s *Service) needsSlot(state topology.State) bool {
	return state.PrimarySite != s.env.Node.Site || state.IsPreparing(state.Cutover.Attempt)
}

// dropUnusedSlot drops the slot of a primary whose index durably follows the log: after a cutover to
// this site, or an aborted one from it.
func (s *Service) dropUnusedSlot(ctx context.Context, index *digestindex.Index) error {
	var checkedRevision int64
	for {
		state, stateChanged := s.env.Topology.Get()
		cursor, cursorChanged := index.GetDurableCursor()
		if cursor.Feed == digestindex.FeedLog && !s.needsSlot(state) && state.Revision != checkedRevision {
			if err := s.dropSlotOfPrimary(ctx, cursor.Epoch); err != nil {
				return err
			}
			checkedRevision = state.Revision
		}
		select {
		case <-stateChanged:
		case <-cursorChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// dropSlotOfPrimary consults the coordinator first, because a stale topology can hide a cutover attempt.
func (s *Service) dropSlotOfPrimary(ctx context.Context, epoch uint64) error {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	var hasSlot bool
	err := s.pool.QueryRow(
		ctx, "SELECT count(*) > 0 FROM pg_replication_slots WHERE slot_name = $1", s.slotName,
	).Scan(&hasSlot)
	if err != nil || !hasSlot {
		return err
	}
	if state, err := s.env.Topology.Read(ctx); err != nil || s.needsSlot(state) || state.Epoch != epoch {
		return err
	}
	return capture.DropSlot(ctx, s.pool, s.slotName)
}

func (s *Service) dropSlot(ctx context.Context) error {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	return capture.DropSlot(ctx, s.pool, s.slotName)
}

// recreateSlot returns the start of a new slot. An old one would only deliver changes that the scrub will read anyway.
func (s *Service) recreateSlot(ctx context.Context) (change.Cursor, error) {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	if err := capture.DropSlot(ctx, s.pool, s.slotName); err != nil {
		return change.Cursor{}, err
	}
	return capture.CreateSlot(ctx, s.pool, s.slotName)
}
