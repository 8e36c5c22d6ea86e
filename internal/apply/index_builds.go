package apply

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// buildLeadingIndexes builds the large indexes of the CREATE INDEX statements with which the buffered transaction
// starts. A later statement may depend on the transaction's earlier changes.
func (t *exclusiveTransaction) buildLeadingIndexes() error {
	p := t.pipeline
	if p.options.Start.State == control.StateCopying {
		return nil
	}
	for _, next := range p.fragments[0].Changes {
		if next.Marker == nil || next.Marker.Kind != change.MarkerDDL || getTag(next.Marker.Payload) != "CREATE INDEX" {
			break
		}
		hasRun, err := ddl.BuildIndexes(p.ctx, t.session.conn, next.Marker.Payload)
		if err != nil {
			return err
		}
		t.hasBuiltIndexes = t.hasBuiltIndexes || hasRun
	}
	return nil
}

// dropTemporaryIndexes removes what a failed or interrupted build has left. No batch may be running.
func (p *Pipeline) dropTemporaryIndexes(idle *session) error {
	defer p.startEndingBlockers(idle)()
	return ddl.DropTemporaryIndexes(p.ctx, idle.conn)
}
