package cutover

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/schema/fence"
)

// keepReadOnly lets target_session_attrs=read-write skip a replica, and returns when its next call is due. The target
// of an attempt is left out, because the sessions that log in there ahead of the decision must be able to write.
func (p *Participant) keepReadOnly(ctx context.Context) error {
	latest, fenceChanged := p.observation.Get()
	if latest.Fence.Mode == fence.ModeReplica {
		if err := p.setReadOnly(ctx); err != nil {
			return err
		}
		fenceChanged = nil
	}
	select {
	case <-fenceChanged:
	case <-time.After(statusInterval):
	case <-ctx.Done():
	}
	return nil
}

func (p *Participant) resetReadOnly(ctx context.Context) error {
	p.readOnlyMutex.Lock()
	defer p.readOnlyMutex.Unlock()
	return fence.ResetReadOnly(ctx, p.pool)
}

func (p *Participant) setReadOnly(ctx context.Context) error {
	p.readOnlyMutex.Lock()
	defer p.readOnlyMutex.Unlock()
	known, _ := p.environment.Topology.Get()
	if known.PrimarySite == p.environment.Node.Site || known.IsPreparing(known.Cutover.Attempt) {
		return nil
	}
	return fence.KeepReplicaReadOnly(ctx, p.pool, known.Cutover.Attempt)
}
