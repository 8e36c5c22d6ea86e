package localize

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// compareKeys reports the keys of batch that changed differently on the two copies.
func (d *descent) compareKeys(ctx context.Context, batch *rangeBatch) error {
	if err := d.exchanges.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.exchanges.Release(1)
	return readChanges(d.Index, d.interval, func(view changeView) error {
		isReported, err := d.exchangeSketch(ctx, view, batch)
		switch {
		case err != nil || isReported:
		case d.omitsColumns && *d.density.Load() > maxSketchedDensity:
			err = d.mergeEntries(ctx, view, batch)
		default:
			err = d.exchangeLists(ctx, view, batch)
		}
		if batch.rowCount >= minSketchedRows {
			d.density.Store(new(float64(batch.unmatchedCount) / float64(batch.rowCount)))
		}
		return err
	})
}

func (d *descent) exchangeLists(ctx context.Context, view changeView, batch *rangeBatch) error {
	for ranges := batch.ranges; len(ranges) > 0; {
		request, keysByFingerprint, err := d.buildKeysRequest(ctx, view, ranges)
		if err != nil {
			return err
		}
		var primaryOnlyKeys []change.Tuple
		var reportError error
		reportMessage := func(message []byte) error {
			var response keysResponse
			if response, reportError = compressed.Unmarshal[keysResponse](message); reportError == nil {
				batch.unmatchedCount += response.countUnmatched()
				primaryOnlyKeys = append(primaryOnlyKeys, response.listPrimaryOnlyKeys(keysByFingerprint)...)
				reportError = d.reportEntries(ctx, view, response.Entries)
			}
			return reportError
		}
		err = d.retryCall(ctx, func() error {
			primaryOnlyKeys = nil
			if err := keysEndpoint.Receive(ctx, d.Client, d.Replica, request, reportMessage); reportError == nil {
				return err
			}
			return nil
		})
		if err = cmp.Or(err, reportError); err != nil {
			return err
		}
		if err := d.reportKeys(ctx, view, primaryOnlyKeys); err != nil {
			return err
		}
		ranges = ranges[len(request.Ranges):]
	}
	return nil
}

// buildKeysRequest returns the request for a prefix of ranges.
func (d *descent) buildKeysRequest(
	ctx context.Context, view changeView, ranges []hashtree.Range,
) (keysRequest, map[uint64]change.Tuple, error) {
	request, keysByFingerprint := keysRequest{Interval: d.interval}, map[uint64]change.Tuple{}
	for index := 0; index < len(ranges) && len(keysByFingerprint) < maxKeysPerRequest; index++ {
		part := rangeFingerprints{Range: ranges[index]}
		err := view.scanChangedKeys(part.Range, func(current digestindex.Entry, fingerprint uint64) {
			part.Fingerprints, keysByFingerprint[fingerprint] =
				append(part.Fingerprints, fingerprint), slices.Clone(current.Key)
		})
		if err == nil && len(keysByFingerprint) > maxUnreservedKeys {
			err = d.Reserve(ctx, d.interval.Table)
		}
		if err != nil {
			return request, nil, err
		}
		request.Ranges = append(request.Ranges, part)
	}
	if len(keysByFingerprint) <= maxSentKeys {
		request.KeysByFingerprint = keysByFingerprint
	}
	return request, keysByFingerprint, nil
}

func (r keysResponse) countUnmatched() int { return len(r.Entries) + len(r.UnmatchedFingerprints) }

// listPrimaryOnlyKeys returns the keys of the unmatched fingerprints for which r has no entry.
func (r keysResponse) listPrimaryOnlyKeys(keysByFingerprint map[uint64]change.Tuple) (keys []change.Tuple) {
	isReceived := make(map[string]bool, len(r.Entries))
	for _, received := range r.Entries {
		isReceived[string(received.Key)] = true
	}
	for _, fingerprint := range r.UnmatchedFingerprints {
		if key := keysByFingerprint[fingerprint]; !isReceived[string(key)] {
			keys = append(keys, key)
		}
	}
	return keys
}

func (d *descent) reportKeys(ctx context.Context, view changeView, keys []change.Tuple) error {
	if len(keys) == 0 {
		return nil
	}
	entries, err := callReplica(ctx, d.Comparison, entriesEndpoint, entriesRequest{Interval: d.interval, Keys: keys})
	if err != nil {
		return err
	}
	return d.reportEntries(ctx, view, entries)
}

// reportEntries pairs each entry of the replica with that of the primary.
func (d *descent) reportEntries(ctx context.Context, view changeView, replicaEntries []entry) error {
	keys := make([]change.Tuple, len(replicaEntries))
	for index, replica := range replicaEntries {
		keys[index] = replica.Key
	}
	primaryEntries, err := view.current.GetEntries(keys)
	if err != nil {
		return err
	}
	differences := make([]Difference, len(keys))
	for index, replica := range replicaEntries {
		primary := newEntry(primaryEntries[index])
		differences[index] = Difference{
			Table: d.summary.Name, KeyColumns: d.summary.KeyColumns, KeyHash: primaryEntries[index].KeyHash,
			Key:     replica.Key,
			Primary: primary.getVersion(), Replica: replica.getVersion(), Base: d.interval.Base,
			Columns: selectDifferingColumns(d.summary.ColumnNames, primary.ColumnDigests, replica.ColumnDigests),
		}
	}
	return d.Report(ctx, d.interval.Table, differences)
}

func selectDifferingColumns(names []string, primaryDigests, replicaDigests []byte) []string {
	var differing []string
	for index := range min(len(names), min(len(primaryDigests), len(replicaDigests))/columnDigestSize) {
		start := index * columnDigestSize
		if !bytes.Equal(primaryDigests[start:][:columnDigestSize], replicaDigests[start:][:columnDigestSize]) {
			differing = append(differing, names[index])
		}
	}
	return differing
}
