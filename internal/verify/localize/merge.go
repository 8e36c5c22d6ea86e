package localize

import (
	"context"
	"encoding/binary"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Where a large share of the rows differ and no column needs a name, the replica sends all its entries, and the primary
// merges them with its own. Each copy then scans once and looks up no key.

// scanEndpoint returns a compressed packedEntries.
const scanEndpoint rpc.Endpoint[scanRequest, []byte] = "/localize/scan"

type scanRequest struct {
	Interval tableInterval    `json:"interval"`
	Ranges   []hashtree.Range `json:"ranges"`
}

// packedEntries has for each entry its key hash, the low half of its sum, its count, its origin and its key.
type packedEntries []byte

const packedHeaderSize = 4 + 8 + 8 + 1

func (p packedEntries) appendEntry(added digestindex.Entry) packedEntries {
	p = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(p, added.KeyHash), added.Sum.Low)
	return append(append(binary.BigEndian.AppendUint64(p, uint64(added.Sum.Count)), byte(added.Origin)), added.Key...)
}

// cutEntry removes the first entry, and returns nil if there is none.
func (p *packedEntries) cutEntry(first *digestindex.Entry) (_ *digestindex.Entry, err error) {
	data := *p
	if len(data) == 0 {
		return nil, nil
	} else if len(data) < packedHeaderSize {
		return nil, errMalformedResponse
	}
	first.KeyHash, first.Origin = binary.BigEndian.Uint32(data), digestindex.Origin(data[packedHeaderSize-1])
	first.Sum = hashtree.Sum{Low: binary.BigEndian.Uint64(data[4:]), Count: int64(binary.BigEndian.Uint64(data[12:]))}
	first.Key, *p, err = change.ParseTuple(data[packedHeaderSize:])
	return first, err
}

func (v changeView) packEntries(ranges []hashtree.Range) (packed packedEntries, err error) {
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = v.current.ScanKeys(ranges[index], func(scanned digestindex.Entry) error {
			packed = packed.appendEntry(scanned)
			return nil
		})
	}
	return packed, err
}

func (r responder) scanEntries(_ context.Context, request scanRequest) (message []byte, err error) {
	err = readChanges(r.bindIndex(request.Interval.Interval), request.Interval, func(view changeView) error {
		packed, err := view.packEntries(request.Ranges)
		if err == nil {
			message, err = compressed.Marshal(packed)
		}
		return err
	})
	return message, err
}

// mergeEntries reports the differences of batch, without their Columns.
func (d *descent) mergeEntries(ctx context.Context, view changeView, batch *rangeBatch) error {
	message, err := callReplica(ctx, d.Comparison, scanEndpoint, scanRequest{Interval: d.interval, Ranges: batch.ranges})
	if err != nil {
		return err
	}
	replicaEntries, err := compressed.Unmarshal[packedEntries](message)
	if err != nil {
		return err
	}
	primaryEntries, err := view.packEntries(batch.ranges)
	if err != nil {
		return err
	}
	differences, err := d.diffEntries(primaryEntries, replicaEntries, batch.rowCount)
	if err != nil {
		return err
	}
	batch.unmatchedCount += 2 * len(differences)
	return d.Report(ctx, d.interval.Table, differences)
}

func (d *descent) diffEntries(primaryEntries, replicaEntries packedEntries, rowCount int64) ([]Difference, error) {
	differences := make([]Difference, 0, int(min(1, *d.density.Load()/2)*float64(rowCount)))
	primary, replica := new(digestindex.Entry), new(digestindex.Entry)
	for order := 0; ; {
		var primaryError, replicaError error
		if order <= 0 {
			primary, primaryError = primaryEntries.cutEntry(primary)
		}
		if order >= 0 {
			replica, replicaError = replicaEntries.cutEntry(replica)
		}
		switch {
		case primaryError != nil || replicaError != nil:
			return nil, errMalformedResponse
		case primary == nil && replica == nil:
			return differences, nil
		case primary == nil:
			order = 1
		case replica == nil:
			order = -1
		default:
			order = digestindex.CompareEntries(*primary, *replica)
		}
		found := Difference{Table: d.summary.Name, KeyColumns: d.summary.KeyColumns}
		if order <= 0 {
			found.KeyHash, found.Key, found.Primary = primary.KeyHash, primary.Key, Version{primary.Sum, primary.Origin}
		}
		if order >= 0 {
			found.KeyHash, found.Key, found.Replica = replica.KeyHash, replica.Key, Version{replica.Sum, replica.Origin}
		}
		if found.Primary.Sum != found.Replica.Sum {
			differences = append(differences, found)
		}
	}
}
