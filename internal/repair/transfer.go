package repair

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const (
	// maxLockedRows is the size of the largest batch that is read under row locks.
	maxLockedRows = 256
	// maxSingleRetries is the number of rows of a locked batch that are tried again one at a time.
	maxSingleRetries = 8
	// maxTransfers is the number of batches in flight to a replica in a resync or a range copy.
	maxTransfers = 4
)

var errUnprovenRows = errors.New(
	"the donor's rows kept changing or do not match its digest index; if this persists, run 'lagproof scrub'")

// transfer is one batch between its read and the end of its write. Each has its own marker, so the
// order in which concurrent transfers are written does not matter.
type transfer struct {
	// rows correspond to the items of parts.
	rows  []ledger.DivergedRow
	parts batch
	mode  lockMode
	// members also receive parts.
	members []*member
	// conn is a connection to the primary.
	conn *pgx.Conn
	// done is closed once cost and err are set.
	done chan struct{}
	cost batchCost
	err  error
}

// transferQueue holds the unfinished work of a pass.
type transferQueue struct {
	// inFlight has the oldest transfer first.
	inFlight        []*transfer
	idleConnections []*pgx.Conn
	// unprovenRows has the rows of which the donor could not prove a version, by the mode of that attempt.
	unprovenRows map[lockMode][]ledger.DivergedRow
}

// close waits for the transfers that an error has left in flight.
func (q *transferQueue) close() {
	for _, abandoned := range q.inFlight {
		<-abandoned.done
		postgres.Close(abandoned.conn)
	}
	for _, conn := range q.idleConnections {
		postgres.Close(conn)
	}
}

// repairRows may return while batches are in flight.
func (p *pass) repairRows(ctx context.Context, rows []ledger.DivergedRow) error {
	mode := lockAvailable
	if len(rows) > maxLockedRows || p.site == p.policy.primarySite {
		mode = lockNone
	}
	if err := p.startTransfers(ctx, rows, mode); err != nil {
		return err
	}
	if p.pacer.isPipelined() && len(p.queue.unprovenRows[lockNone]) < p.pacer.getBatchRows() {
		return nil
	}
	return p.retryUnprovenRows(ctx)
}

// retryUnprovenRows tries the rows that changed during their batch again, in smaller batches under stronger locks.
func (p *pass) retryUnprovenRows(ctx context.Context) error {
	takeRows := func(mode lockMode) []ledger.DivergedRow {
		defer delete(p.queue.unprovenRows, mode)
		return p.queue.unprovenRows[mode]
	}
	// Most rows that changed during one batch do not change during the next. Those that do need the locks.
	for previousCount := math.MaxInt; ; {
		rowCount := len(p.queue.unprovenRows[lockNone])
		if rowCount <= maxTransfers*maxLockedRows || rowCount > previousCount/2 {
			break
		}
		previousCount = rowCount
		if err := p.startTransfers(ctx, takeRows(lockNone), lockNone); err != nil {
			return err
		}
		if err := p.finishTransfers(ctx, 0); err != nil {
			return err
		}
	}
	if err := p.startTransfers(ctx, takeRows(lockNone), lockAvailable); err != nil {
		return err
	}
	rows := takeRows(lockAvailable)
	return p.startTransfers(ctx, rows[:min(len(rows), maxSingleRetries)], lockAll)
}

// drainTransfers finishes every transfer and its retries.
func (p *pass) drainTransfers(ctx context.Context) error {
	for len(p.queue.inFlight) > 0 || len(p.queue.unprovenRows) > 0 {
		if err := p.retryUnprovenRows(ctx); err != nil {
			return err
		}
		if err := p.finishTransfers(ctx, 0); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) startTransfers(ctx context.Context, rows []ledger.DivergedRow, mode lockMode) error {
	batchSize := map[lockMode]int{lockNone: maxRangeBatchRows, lockAvailable: maxLockedRows, lockAll: 1}[mode]
	for len(rows) > 0 {
		if err := p.pacer.waitForNextBatch(ctx, len(rows) > maxLockedRows); err != nil {
			return err
		}
		parts := p.newBatch(rows[:min(len(rows), batchSize, p.pacer.getBatchRows())])
		started, err := p.startTransfer(ctx, parts, mode)
		if err != nil {
			return err
		}
		itemCount := started.parts.countItems()
		started.rows, rows = rows[:itemCount], rows[itemCount:]
		remainingCount := 0
		// The next batch must know that the indexes have been rebuilt.
		if p.pacer.isPipelined() && !slices.ContainsFunc(parts, func(part *tableBatch) bool { return part.NeedsReindex }) {
			remainingCount = maxTransfers - 1
		}
		if err := p.finishTransfers(ctx, remainingCount); err != nil {
			return err
		}
	}
	return nil
}

// startTransfer queues the transfer of a prefix of parts. That to the primary has ended when it returns.
func (p *pass) startTransfer(ctx context.Context, parts batch, mode lockMode) (_ *transfer, err error) {
	defer stage.Enter(ctx, stage.WaitDatabase)()
	started := &transfer{mode: mode, done: make(chan struct{})}
	if last := len(p.queue.idleConnections) - 1; last >= 0 {
		started.conn, p.queue.idleConnections = p.queue.idleConnections[last], p.queue.idleConnections[:last]
	} else if started.conn, err = apply.Connect(ctx, p.env.GetStageDatabase(stage.Repair), component); err != nil {
		return nil, err
	}
	p.queue.inFlight = append(p.queue.inFlight, started)
	if p.site == p.policy.primarySite {
		defer close(started.done)
		err := p.repairPrimary(ctx, started, parts)
		p.pacer.recordRead(started.parts)
		return started, err
	}
	if err := p.readFromPrimary(ctx, started, parts); err != nil {
		close(started.done)
		return nil, err
	}
	p.pacer.recordRead(started.parts)
	// An expired claim would end the pass, with every batch in flight.
	claimTimeout := p.getClaimTimeout()
	if p.pacer.isPipelined() {
		claimTimeout = max(claimTimeout, minPipelinedClaimTimeout)
	}
	started.members = p.listMembers(started.parts)
	go func() {
		defer close(started.done)
		started.err = p.writeToReplica(ctx, started, claimTimeout)
	}()
	return started, nil
}

// finishTransfers records the outcome of the oldest transfers, until only remainingCount are in flight.
func (p *pass) finishTransfers(ctx context.Context, remainingCount int) error {
	for len(p.queue.inFlight) > remainingCount {
		oldest := p.queue.inFlight[0]
		restoreActivity := stage.Enter(ctx, stage.WaitNetwork)
		<-oldest.done
		restoreActivity()
		p.queue.inFlight, p.queue.idleConnections = p.queue.inFlight[1:], append(p.queue.idleConnections, oldest.conn)
		if oldest.err != nil {
			return oldest.err
		}
		p.pacer.recordWrite(oldest.cost)
		rows := oldest.rows
		for _, part := range oldest.parts {
			if err := p.recordDecisions(ctx, part, rows); err != nil {
				return err
			}
			switch unprovenRows := p.countRows(part, rows); {
			case len(unprovenRows) == 0:
			case oldest.mode == lockAll:
				p.recordFailure(part.Table, errUnprovenRows)
			default:
				p.queue.unprovenRows[oldest.mode] = append(p.queue.unprovenRows[oldest.mode], unprovenRows...)
			}
			rows = rows[len(part.Items):]
		}
	}
	return nil
}
