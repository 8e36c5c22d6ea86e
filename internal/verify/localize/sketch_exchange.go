package localize

import (
	"context"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// sketchEndpoint returns one compressed keysResponse for all ranges, or nothing if the sketch is too small.
const sketchEndpoint rpc.Endpoint[sketchRequest, []byte] = "/localize/sketch"

const (
	// minSketchedRows is the row count below which a list of fingerprints is too short to risk a second round trip.
	minSketchedRows = 4096
	// initialDensity sizes the first sketches of a table. A stale row has two unmatched fingerprints.
	initialDensity = 0.04
	// maxSketchedDensity is the density at which a sketch has half the size of a list.
	maxSketchedDensity = 0.25
)

type sketchRequest struct {
	Interval tableInterval    `json:"interval"`
	Ranges   []hashtree.Range `json:"ranges"`
	Sketch   sketch           `json:"sketch"`
}

// keyList holds scanned keys without an allocation for each.
type keyList struct {
	fingerprints []uint64
	endOffsets   []int
	keyBytes     []byte
}

// scanIntoSketch toggles the fingerprint of each changed key of ranges.
func (v changeView) scanIntoSketch(ranges []hashtree.Range, destination sketch) (list keyList, err error) {
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = v.scanChangedKeys(ranges[index], func(current digestindex.Entry, fingerprint uint64) {
			destination.toggleFingerprint(fingerprint)
			list.keyBytes = append(list.keyBytes, current.Key...)
			list.fingerprints = append(list.fingerprints, fingerprint)
			list.endOffsets = append(list.endOffsets, len(list.keyBytes))
		})
	}
	return list, err
}

// selectKeys returns the key of each of fingerprints that l has.
func (l keyList) selectKeys(fingerprints map[uint64]bool) map[uint64]change.Tuple {
	keys, startOffset := map[uint64]change.Tuple{}, 0
	for index, endOffset := range l.endOffsets {
		if fingerprints[l.fingerprints[index]] {
			keys[l.fingerprints[index]] = l.keyBytes[startOffset:endOffset:endOffset]
		}
		startOffset = endOffset
	}
	return keys
}

// exchangeSketch reports the differences of batch, unless it returns false because they need a list of fingerprints.
func (d *descent) exchangeSketch(ctx context.Context, view changeView, batch *rangeBatch) (bool, error) {
	density := *d.density.Load()
	if view.base != nil || batch.rowCount < minSketchedRows || density > maxSketchedDensity {
		return false, nil
	}
	if err := d.Reserve(ctx, d.interval.Table); err != nil {
		return false, err
	}
	request := sketchRequest{Interval: d.interval, Ranges: batch.ranges}
	request.Sketch = make(sketch, getSketchSize(int(density*float64(batch.rowCount))))
	list, err := view.scanIntoSketch(batch.ranges, request.Sketch)
	if err != nil {
		return false, err
	}
	message, err := callReplica(ctx, d.Comparison, sketchEndpoint, request)
	if err != nil || len(message) == 0 {
		return false, err
	}
	response, err := compressed.Unmarshal[keysResponse](message)
	if err != nil {
		return false, err
	}
	unmatched := map[uint64]bool{}
	for _, fingerprint := range response.UnmatchedFingerprints {
		unmatched[fingerprint] = true
	}
	batch.unmatchedCount += response.countUnmatched()
	if err := d.reportEntries(ctx, view, response.Entries); err != nil {
		return false, err
	}
	return true, d.reportKeys(ctx, view, response.listPrimaryOnlyKeys(list.selectKeys(unmatched)))
}

func (r responder) compareSketch(_ context.Context, request sketchRequest) (message []byte, err error) {
	if !request.Sketch.isValid() {
		return nil, rpc.Errorf(rpc.CodeInvalid, "a sketch of %d bytes has incomplete partitions", len(request.Sketch))
	}
	err = readChanges(r.bindIndex(request.Interval.Interval), request.Interval, func(view changeView) error {
		list, err := view.scanIntoSketch(request.Ranges, request.Sketch)
		unmatched := request.Sketch.extractFingerprints()
		if err != nil || unmatched == nil {
			return err
		}
		var keys []change.Tuple
		for fingerprint, key := range list.selectKeys(unmatched) {
			keys = append(keys, key)
			delete(unmatched, fingerprint)
		}
		response := keysResponse{UnmatchedFingerprints: slices.Collect(maps.Keys(unmatched))}
		if response.Entries, err = view.getEntries(keys); err != nil {
			return err
		}
		message, err = compressed.Marshal(response)
		return err
	})
	return message, err
}
