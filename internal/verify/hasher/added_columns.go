package hasher

import (
	"context"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
)

// describeAddedColumns gives the index the missing values of the columns that fragment shows before the index has
// read their definitions. Without them the index would build the table again.
func (f *feed) describeAddedColumns(ctx context.Context, fragment *change.Transaction) error {
	if f.relations == nil {
		f.relations = map[uint32]*change.Relation{}
	}
	var oids []uint32
	for index := range fragment.Changes {
		relation := fragment.Changes[index].Relation
		if relation == nil || relation == f.lastRelation {
			continue
		}
		f.lastRelation = relation
		if f.relations[relation.OID] != relation {
			f.relations[relation.OID] = relation
			if f.index.NeedsMissingValues(relation) {
				oids = append(oids, relation.OID)
			}
		}
	}
	var err error
	if len(oids) > 0 {
		err = f.addMissingValues(ctx, fragment.XID, oids)
	}
	if err != nil || len(f.relations) > maxRelationCount {
		f.relations, f.lastRelation = nil, nil
	}
	return err
}

// maxRelationCount bounds the relations of dropped tables that a feed remembers.
const maxRelationCount = 1 << 16

func (f *feed) addMissingValues(ctx context.Context, xid change.XID, oids []uint32) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// A commit can be decoded before it is visible.
	for delay, isVisible := time.Duration(0), false; !isVisible; delay += visibilityPollInterval {
		probe, err := f.catalog.probeTimeline(ctx)
		if err := errors.Join(err, host.Sleep(ctx, delay)); err != nil {
			return err
		}
		isVisible = probe.snapshot.IsVisible(xid)
	}
	values, err := catalog.LoadMissingValues(ctx, f.service.pool, oids)
	if err != nil {
		return err
	}
	return f.index.AddMissingValues(xid, values)
}
