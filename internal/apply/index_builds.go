package apply

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// IndexBuilder builds the indexes of ddl.ListPendingIndexes while the pipeline runs.
type IndexBuilder interface {
	// Wake follows each commit that can have added one.
	Wake()
	// GetBuiltCount returns a number that grows whenever a build has ended.
	GetBuiltCount() int64
}

// buildLeadingIndexes creates the large indexes of the CREATE INDEX statements with which the buffered transaction
// starts. A later statement may depend on the transaction's earlier changes.
func (t *exclusiveTransaction) buildLeadingIndexes() (err error) {
	p, first := t.pipeline, t.pipeline.fragments[0]
	if p.options.Start.State == control.StateCopying {
		return nil
	}
	for _, next := range first.Changes {
		if next.Marker == nil || next.Marker.Kind != change.MarkerDDL || getTag(next.Marker.Payload) != "CREATE INDEX" {
			break
		}
		p.readAhead.waitUntilIdle()
		// A later statement of the transaction could not wait for the build of an index that is yet to commit.
		if p.options.IndexBuilder != nil && len(first.Changes) == 1 && !first.HasMore {
			t.hasBuiltIndexes, err = ddl.CreateEmptyIndexes(p.ctx, p.options.Database, t.session.conn, next.Marker.Payload)
			if err != nil || t.hasBuiltIndexes {
				return err
			}
		}
		hasRun, err := ddl.BuildIndexes(p.ctx, t.session.conn, next.Marker.Payload)
		if err != nil {
			return err
		}
		t.hasBuiltIndexes = t.hasBuiltIndexes || hasRun
	}
	return nil
}

// reloadTablesIfDue makes the batches after a build plan their writes for the new index.
func (p *Pipeline) reloadTablesIfDue() error {
	if p.options.IndexBuilder == nil || len(p.fragments) > 0 || p.exclusive != nil {
		return nil
	}
	builtCount := p.options.IndexBuilder.GetBuiltCount()
	if builtCount == p.builtIndexCount {
		return nil
	}
	if err := p.Drain(); err != nil {
		return err
	}
	p.builtIndexCount, p.tableCache.singleLoadCount = builtCount, 0
	clear(p.tableCache.tables)
	clear(p.converter.mappings)
	return nil
}

// dropTemporaryIndexes removes what a failed or interrupted build has left, and starts the builds of the empty
// indexes that have committed. No batch may be running.
func (p *Pipeline) dropTemporaryIndexes(idle *session) error {
	if p.options.IndexBuilder != nil {
		p.options.IndexBuilder.Wake()
	}
	defer p.startEndingBlockers(idle)()
	return ddl.DropTemporaryIndexes(p.ctx, idle.conn)
}
