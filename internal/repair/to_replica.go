package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// beginWithLockTimeout gives up well before deadlock_timeout makes an application's transaction the victim.
	beginWithLockTimeout = "BEGIN; SET LOCAL lock_timeout = '300ms'; " +
		"SET LOCAL idle_in_transaction_session_timeout = '3s'"
	// markerTimeout bounds the wait for a marker that a lost slot will never deliver.
	markerTimeout = time.Minute
)

// readFromPrimary sets the parts of started to a prefix of parts, with their rows.
func (p *pass) readFromPrimary(ctx context.Context, started *transfer, parts batch) (err error) {
	startTime := time.Now()
	started.parts, err = p.readBatch(ctx, started.conn, parts, p.pacer.getReadLimits())
	started.cost = batchCost{rowCount: started.parts.countItems(), preparationDuration: time.Since(startTime)}
	return err
}

// writeToReplica runs beside other transfers of the pass. Rows that are not read under locks travel before the
// marker, so that the applier does not wait for them.
func (p *pass) writeToReplica(ctx context.Context, started *transfer, claimTimeout time.Duration) error {
	parts, stageTime := started.parts, time.Now()
	marker := control.NewMarker(change.MarkerCheckpoint, nil)
	encoded, err := compressed.Marshal(parts)
	if err != nil {
		return err
	}
	staging := batchRequest{Token: marker.Token, Batch: encoded, ClaimTimeout: claimTimeout}
	err = callWithMembers(started.members, func() error { return p.sendBatch(ctx, staging) }, func(other *member) error {
		shared := staging
		shared.IsShared = true
		return other.sendBatch(other.ctx, shared)
	})
	if err != nil {
		return err
	}
	started.cost.preparationDuration += time.Since(stageTime)
	stagedRows := parts.cloneRows()
	err = p.emitMarkerAndProve(ctx, marker, started)
	if err == nil {
		err = p.auditWrite(parts)
	}
	if err != nil {
		return err
	}
	amendments, err := compressed.Marshal(parts.getAmendments(stagedRows))
	if err != nil {
		return err
	}
	startTime, request := time.Now(), batchRequest{Token: marker.Token, Batch: amendments}
	var response commitResponse
	err = callWithMembers(started.members, func() (err error) {
		response, err = p.commitOnPeer(ctx, request)
		return err
	}, func(other *member) error { return other.commitPart(request, *parts[0]) })
	if rpc.GetCode(err) == codeClaimExpired {
		_ = host.Sleep(ctx, p.getClaimTimeout())
	}
	if err != nil {
		return markNetworkFailure(err)
	}
	for _, part := range parts {
		part.Failure = response.Failures[part.Table]
	}
	started.cost.writeDuration, started.cost.lag = response.WriteDuration, time.Since(startTime)-response.WriteDuration
	return nil
}

func (p *pass) stageOnPeer(ctx context.Context, token string, parts batch, claimTimeout time.Duration) error {
	encoded, err := compressed.Marshal(parts)
	if err != nil {
		return err
	}
	return p.sendBatch(ctx, batchRequest{Token: token, Batch: encoded, ClaimTimeout: claimTimeout})
}

func (p *pass) sendBatch(ctx context.Context, request batchRequest) error {
	p.byteCounter.WithLabelValues(p.site).Add(float64(len(request.Batch)))
	_, err := stageEndpoint.Call(ctx, p.env.Client, p.peer, request)
	return markNetworkFailure(err)
}

func (p *pass) commitOnPeer(ctx context.Context, request batchRequest) (commitResponse, error) {
	p.byteCounter.WithLabelValues(p.site).Add(float64(len(request.Batch)))
	response, err := commitEndpoint.Call(ctx, p.env.Client, p.peer, request)
	p.adjustClaimTimeout(err)
	return response, err
}

func (p *pass) getClaimTimeout() time.Duration {
	timeout, _ := p.targets[p.site].claimTimeout.Get()
	return max(timeout, minClaimTimeout)
}

// adjustClaimTimeout takes the result of a call that claims a staged batch.
func (p *pass) adjustClaimTimeout(err error) {
	p.targets[p.site].claimTimeout.Update(func(timeout *time.Duration) {
		if rpc.GetCode(err) == codeClaimExpired {
			*timeout = min(2*max(*timeout, minClaimTimeout), maxClaimTimeout)
		} else {
			*timeout = *timeout * 9 / 10
		}
	})
}

func (p *pass) emitMarkerAndProve(ctx context.Context, marker change.Marker, started *transfer) error {
	defer p.verifier.RetainCheckpoints()()
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	emit := func(ctx context.Context, marker change.Marker) error { return p.commitMarker(ctx, marker, started) }
	position, err := p.logClient.LogMarker(ctx, marker, markerTimeout, emit)
	if err != nil {
		return err
	}
	return p.proveBatch(ctx, position, started.parts)
}

// commitMarker emits marker under the row locks of started.mode.
func (p *pass) commitMarker(ctx context.Context, marker change.Marker, started *transfer) error {
	var commitTime time.Time
	err := pgx.BeginTxFunc(ctx, started.conn, pgx.TxOptions{
		BeginQuery: beginWithLockTimeout,
	}, func(transaction pgx.Tx) error {
		if started.mode != lockNone {
			if err := lockRows(ctx, transaction, started.parts, started.mode); err != nil {
				return err
			}
		}
		commitTime = time.Now()
		return control.EmitMarker(ctx, transaction, marker)
	})
	started.cost.commitLatency = time.Since(commitTime)
	p.governor.RecordOwnTransaction()
	return err
}

// lockRows reads the rows again, under locks. A row that it cannot lock keeps the version of the first read.
func lockRows(ctx context.Context, transaction pgx.Tx, parts batch, mode lockMode) error {
	return parts.visitTables(ctx, transaction.Conn(), func(part *tableBatch, table *catalog.Table) error {
		if len(table.KeyColumns) == 0 {
			return nil
		}
		err := runWithLockedTable(ctx, transaction, table, func(_ pgx.Tx, table *catalog.Table) error {
			_, err := readRows(ctx, transaction.Conn(), table, part.Items, mode, math.MaxInt)
			return err
		})
		if postgres.GetSQLState(err) == pgerrcode.LockNotAvailable || isInvalidValue(err) {
			return nil
		}
		return err
	})
}

func (b batch) cloneRows() [][]item {
	items := make([][]item, len(b))
	for index, part := range b {
		items[index] = slices.Clone(part.Items)
	}
	return items
}

// getAmendments returns the batch without the keys and without the rows that stagedItems already has.
func (b batch) getAmendments(stagedItems [][]item) batch {
	amendments := make(batch, len(b))
	for partIndex, part := range b {
		items := make([]item, len(part.Items))
		for index, current := range part.Items {
			items[index].IsProven = current.IsProven
			if !slices.EqualFunc(current.Rows, stagedItems[partIndex][index].Rows, slices.Equal) {
				items[index] = current
			}
		}
		amendments[partIndex] = &tableBatch{Items: items, Failure: part.Failure}
	}
	return amendments
}

// applyAmendments is the inverse of getAmendments.
func (b batch) applyAmendments(amendments batch) error {
	if !slices.EqualFunc(b, amendments, func(part, amended *tableBatch) bool {
		return len(part.Items) == len(amended.Items)
	}) {
		return errors.New("the amendments do not correspond to the staged batch")
	}
	for partIndex, part := range b {
		part.Failure = cmp.Or(part.Failure, amendments[partIndex].Failure)
		for index, amended := range amendments[partIndex].Items {
			part.Items[index].IsProven = amended.IsProven
			if len(amended.Key) > 0 {
				part.Items[index] = amended
			}
		}
	}
	return nil
}
