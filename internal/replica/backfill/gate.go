package backfill

import (
	"context"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
)

// gate keeps the applier from passing a chunk in flight, so that each chunk includes every admitted transaction when
// it commits. The applier moves from one barrier to the next, and each chunk pins the barrier that is its floor.
type gate struct {
	mutex sync.Mutex
	// current is the barrier under which the applier admits transactions, and pending are the later ones.
	current barrier
	pending []barrier
	// isApplierWaiting is true if the applier needs the next barrier. advanced receives that.
	isApplierWaiting bool
	advanced         chan barrier
	pinCounts        map[change.Position]int

	// requestCount numbers the calls for barriers. unpassed holds the results that the applier has not yet committed.
	requestCount int
	unpassed     []numberedBarrier
	// passedNumber is the number of the latest call whose barrier the applier has committed.
	passedNumber host.Watched[int]
	// demand asks for the next barrier at once.
	demand chan struct{}
}

type numberedBarrier struct {
	number   int
	position change.Position
}

func newGate(first barrier) *gate {
	first.Tables = nil
	return &gate{
		current: first, advanced: make(chan barrier, 1), pinCounts: map[change.Position]int{},
		demand: make(chan struct{}, 1),
	}
}

// admitsFragment reports whether the applier may write fragment under the barrier, which is of a primary in epoch.
func (b *barrier) admitsFragment(fragment *change.Transaction, epoch uint64) bool {
	// The primary applied the transactions of earlier epochs before it became the primary.
	return fragment.EndPosition() <= b.Position && (fragment.Epoch < epoch || b.Snapshot.IsVisible(fragment.XID))
}

// getFloors returns the lowest floor that pinFloor accepts, and the floor of a read that starts now.
func (g *gate) getFloors() (minFloor, latestFloor change.Position) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.current.Position, g.getLatestLocked().Position
}

func (g *gate) getLatestLocked() barrier {
	if len(g.pending) > 0 {
		return g.pending[len(g.pending)-1]
	}
	return g.current
}

// pinFloor keeps the applier from using a barrier after floor until unpin is called. It returns nil if it already has.
func (g *gate) pinFloor(floor change.Position) (unpin func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if floor < g.current.Position {
		return nil
	}
	return g.pinLocked(floor)
}

// pinCurrent is pinFloor for the applier's barrier, and so for any floor that a response can have.
func (g *gate) pinCurrent() (unpin func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.pinLocked(g.current.Position)
}

// pinLatest is pinFloor for a read that starts after this call.
func (g *gate) pinLatest() (unpin func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.pinLocked(g.getLatestLocked().Position)
}

func (g *gate) pinLocked(floor change.Position) (unpin func()) {
	g.pinCounts[floor]++
	return sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.pinCounts[floor]--; g.pinCounts[floor] == 0 {
			delete(g.pinCounts, floor)
		}
		g.advanceLocked()
	})
}

// advanceLocked serves a waiting applier at once, so that a pin which follows cannot keep it waiting for ever.
func (g *gate) advanceLocked() {
	if !g.isApplierWaiting || len(g.pending) == 0 {
		return
	}
	for floor := range g.pinCounts {
		if floor < g.pending[0].Position {
			return
		}
	}
	g.current, g.pending, g.isApplierWaiting = g.pending[0], g.pending[1:], false
	g.advanced <- g.current
}

// waitForNextBarrier is for the applier. After an error the gate serves no further call.
func (g *gate) waitForNextBarrier(ctx context.Context) (barrier, error) {
	g.mutex.Lock()
	g.isApplierWaiting = true
	g.advanceLocked()
	g.mutex.Unlock()
	return host.ReceiveValue(ctx, g.advanced)
}

// getNextNumber returns the value of passedNumber from which the log has passed every snapshot taken so far.
func (g *gate) getNextNumber() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.requestCount + 1
}

func (g *gate) demandBarrier() {
	select {
	case g.demand <- struct{}{}:
	default:
	}
}

// addBarrier adds the result of requestBarrier. Calls must not overlap.
func (g *gate) addBarrier(requestBarrier func() (barrier, error)) error {
	g.mutex.Lock()
	g.requestCount++
	number := g.requestCount
	g.mutex.Unlock()
	next, err := requestBarrier()
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pending, g.unpassed = append(g.pending, next), append(g.unpassed, numberedBarrier{number, next.Position})
	g.advanceLocked()
	return nil
}

// recordCommit follows each commit of the applier.
func (g *gate) recordCommit(position change.Position) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := slices.IndexFunc(g.unpassed, func(next numberedBarrier) bool { return next.position > position })
	if count < 0 {
		count = len(g.unpassed)
	}
	if count > 0 {
		g.passedNumber.Update(func(number *int) { *number = g.unpassed[count-1].number })
		g.unpassed = g.unpassed[count:]
	}
}
