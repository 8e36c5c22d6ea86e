package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// A transfer should take baseTargetLatency and roundTripsPerTransfer round trips, which is what a break repeats.
	baseTargetLatency     = 500 * time.Millisecond
	roundTripsPerTransfer = 4
	// maxOfferAge is how long a chunk that another target proposed waits for room, before this one skips it.
	maxOfferAge = 4 * time.Second
	// catchUpLatencyFactor is the multiple of the target latency in which a relay should prepare a catch-up read. That takes
	// two calls of the donor and a lookup of each key.
	catchUpLatencyFactor = 3
	// maxClaimInterval is how often a target that has room, but can propose nothing, asks for offers.
	maxClaimInterval = 100 * time.Millisecond

	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
)

var errOverdue = errors.New("the transfer from another site is overdue")

// chunk is a range of a table from the directory's offer to its commit.
type chunk struct {
	offer
	table          *tableLoad
	unpin          func()
	cancelTransfer context.CancelCauseFunc
	// startTime is zero until the transfer starts.
	offerTime, startTime time.Time
	// headerTime is the arrival of the first message. It belongs to the transfer's goroutine until that ends.
	headerTime time.Time
	response   response
	rowCount   int64
}

// transferState is the part of a round that moves chunks from the relays into memory.
type transferState struct {
	// transferWindow holds each chunk from the start to the end of its transfer, and proposalWindow only those that this site
	// reads from the donor. The first has twice the target latency, which leaves room for the relays' own reads. With one window, the
	// fast transfers from other sites would overload this one's link to the donor.
	transferWindow, proposalWindow window
	// catchUpWindow holds the catch-up reads that this site proposed, and follows the time that their relays take.
	catchUpWindow window
	// isBehind is that of the last claim with proposals. isCatchUpSlow is true if the last catch-up read took half of its
	// target latency.
	isBehind, isCatchUpSlow bool
	// transferring are the chunks in transferWindow, oldest first.
	transferring []*chunk
	// roundTrip is the shortest duration of a claim.
	roundTrip time.Duration
	// offered are the chunks whose transfer has not started. chunkCount includes them; the other totals do not.
	offered                  []*chunk
	chunkCount, startedCount int
	startedBytes             int64
	isClaiming, isExporting  bool
	hasAnnouncedEnd          bool

	// failureStart is zero unless every call since then has failed. No claim starts before retryTime.
	failureStart, retryTime time.Time
	claimTime               time.Time
	retryBackoff            host.Backoff
}

// newTransferState continues with the windows of previous, which is the zero value in the first round.
func newTransferState(settings config.Copy, previous *transferState) transferState {
	return transferState{
		transferWindow: newWindow(settings, previous.transferWindow.size), proposalWindow: newWindow(settings, previous.proposalWindow.size),
		catchUpWindow: newWindow(settings, previous.catchUpWindow.size),
		roundTrip:     previous.roundTrip, retryBackoff: host.Backoff{Min: minRetryDelay, Max: maxRetryDelay},
	}
}

func (s *transferState) getTargetLatency() time.Duration {
	return baseTargetLatency + roundTripsPerTransfer*s.roundTrip
}

func (r *round) hasRoom(next *lane) bool {
	settings := r.env.Config.Copy
	return r.startedCount < maxChunksPerWorker*settings.Workers && r.startedBytes < getMaxBytesInFlight(settings) &&
		r.transferWindow.hasRoom() && next.window.hasRoom()
}

// changeUsage adds a chunk to the totals and to its lane if direction is 1, and removes it if that is -1.
func (r *round) changeUsage(next *lane, byteCount int64, direction int) {
	r.startedCount, r.startedBytes = r.startedCount+direction, r.startedBytes+int64(direction)*byteCount
	next.window.changeUsage(byteCount, direction)
}

// chooseProposalWindow returns the window of the next proposal, or nil if there can be none. A site that is behind reads
// from the donor too if the other sites supply less than its link and its loaders take.
func (r *round) chooseProposalWindow(next *lane) *window {
	limit := r.relay.proposalLimit.Load()
	switch {
	case r.isBehind && r.catchUpWindow.hasRoom():
		return &r.catchUpWindow
	case r.isBehind && !r.isCatchUpSlow, !r.proposalWindow.hasRoom(), !next.readWindow.hasRoom(),
		limit > 0 && int64(r.proposalWindow.chunkCount) >= limit:
		return nil
	}
	return &r.proposalWindow
}

// changeTransferUsage is changeUsage for the windows of the transfer.
func (r *round) changeTransferUsage(next *chunk, direction int) {
	r.transferWindow.changeUsage(next.ExpectedBytes, direction)
	if next.ProposerSite == r.env.Node.Site && next.IsCatchUp {
		r.catchUpWindow.changeUsage(next.ExpectedBytes, direction)
	} else if next.ProposerSite == r.env.Node.Site {
		r.proposalWindow.changeUsage(next.ExpectedBytes, direction)
		next.table.lane.readWindow.changeUsage(next.ExpectedBytes, direction)
	}
}

// startTransfers starts the offered chunks that have room, and claims more. It reports whether a range that this round
// must load is unclaimed.
func (r *round) startTransfers(isEnding bool) (hasUnclaimedRange bool) {
	// An operator's limit bounds the window at once, so that a pause or DDL does not wait for a large one.
	if rate := r.controls.getRate(); rate > 0 {
		maxSize := int64(float64(rate) * r.getTargetLatency().Seconds())
		r.transferWindow.setSize(min(r.transferWindow.size, maxSize))
		r.proposalWindow.setSize(min(r.proposalWindow.size, maxSize))
	}
	r.cancelOverdueTransfers()
	r.offered = slices.DeleteFunc(r.offered, func(next *chunk) bool {
		switch {
		case r.relay.policy.isAvoided(next.RelaySite):
			r.abandonChunk(next)
		case r.hasRoom(next.table.lane):
			r.startTransfer(next)
		case time.Since(next.offerTime) > maxOfferAge:
			r.abandonChunk(next)
		default:
			return false
		}
		return true
	})
	var proposals []*chunk
	needsOffers := false
	mayClaim := !r.isClaiming && time.Now().After(r.retryTime)
	for _, next := range r.lanes {
		for table := next.findUnclaimedTable(isEnding); table != nil; table = next.findUnclaimedTable(isEnding) {
			if hasUnclaimedRange = true; !mayClaim || !r.hasRoom(next) {
				break
			}
			if table.needsExport && table.exported == nil {
				r.startExport(table)
				break
			}
			chosen := r.chooseProposalWindow(next)
			if needsOffers = true; chosen == nil {
				break
			}
			proposals = append(proposals, r.reserveProposal(table, chosen))
		}
	}
	// The last claim of a round takes the outstanding offers, and makes the directory delay further ones.
	isLastClaim := isEnding && mayClaim && !r.hasAnnouncedEnd && r.progress.hasUnsettledTable()
	if isLastClaim {
		r.hasAnnouncedEnd = true
		r.relay.beginPreparation()
	}
	if isLastClaim || len(proposals) > 0 || needsOffers && time.Since(r.claimTime) > maxClaimInterval {
		r.startClaim(proposals)
	}
	return hasUnclaimedRange
}

// cancelOverdueTransfers keeps a slow relay of another site from holding this one's window and applier.
func (r *round) cancelOverdueTransfers() {
	var directAge, rateDelay time.Duration
	if index := slices.IndexFunc(r.transferring, r.isDirect); index >= 0 {
		directAge = time.Since(r.transferring[index].startTime)
	}
	if rate := r.controls.getRate(); rate > 0 {
		rateDelay = time.Duration(float64(r.transferWindow.usedBytes) / float64(rate) * float64(time.Second))
	}
	for _, next := range r.transferring {
		timeout := rateDelay + r.relay.policy.getTimeout(next.ExpectedBytes, r.getTargetLatency(), directAge)
		if next.IsCatchUp {
			timeout += maxCatchUpWait + 2*catchUpLatencyFactor*r.getTargetLatency()
		}
		if !r.isDirect(next) && time.Since(next.startTime) > timeout {
			r.relay.policy.avoidRelay(next.RelaySite)
			next.cancelTransfer(errOverdue)
		}
	}
}

// isDirect reports whether next comes from the donor through no other site.
func (r *round) isDirect(next *chunk) bool {
	return next.RelaySite == r.env.Node.Site
}

// reportLoadedChunk updates the remaining bytes, and tells the directory. That omits a small table,
// which the donor serves in fewer round trips than a catch-up read takes.
func (r *round) reportLoadedChunk(loaded *chunk) {
	progress := r.progress.getProgress()
	r.relay.remainingBytes.Store(progress.TotalBytes - progress.CopiedBytes)
	if table := loaded.table; table.source.SizeBytes > getMinChunkSize(r.env.Config.Copy) && findKeyIndexes(table.definition) != nil {
		r.relay.reportLoaded(loaded.tableRange)
	}
}

// reserveProposal takes the range and the room of a chunk, so that the next proposal follows it.
func (r *round) reserveProposal(table *tableLoad, chosen *window) *chunk {
	settings := r.env.Config.Copy
	// Half of a lane's window can be on the link, and the other half must occupy its loaders and their queue.
	laneChunkCount := int64(max(2*(table.lane.loaderLimit+minChunksInFlight), chunksPerWindow))
	chunkBytes := min(min(r.transferWindow.size, chosen.size)/chunksPerWindow, table.lane.window.size/laneChunkCount)
	if chosen == &r.proposalWindow {
		chunkBytes = min(chunkBytes, table.lane.readWindow.size/chunksPerWindow)
	}
	reserved := &chunk{table: table}
	reserved.ProposerSite, reserved.IsCatchUp = r.env.Node.Site, chosen == &r.catchUpWindow
	reserved.NeedsDonor = r.isBehind && !reserved.IsCatchUp
	reserved.Table, reserved.Layout, reserved.Exported = table.definition.Name, table.layout, table.exported
	reserved.Range, reserved.ExpectedBytes = table.chooseRange(min(max(chunkBytes, getMinChunkSize(settings)), int64(settings.ChunkSize)))
	table.claimed.AddRange(reserved.Range)
	r.changeUsage(table.lane, reserved.ExpectedBytes, 1)
	r.changeTransferUsage(reserved, 1)
	return reserved
}

// startClaim returns the reservations of proposals, because the directory's offers decide which ranges are read.
func (r *round) startClaim(proposals []*chunk) {
	request := claimRequest{MaxChunkBytes: max(2*r.transferWindow.size, minResponseLimit), AvoidedSites: r.relay.policy.listAvoidedSites()}
	for _, reserved := range slices.Backward(proposals) {
		reserved.table.claimed.RemoveRange(reserved.Range)
		reserved.table.lane.prioritizeTable(reserved.table)
		r.changeUsage(reserved.table.lane, reserved.ExpectedBytes, -1)
		r.changeTransferUsage(reserved, -1)
	}
	for _, next := range proposals {
		request.Proposals = append(request.Proposals, next.proposal)
	}
	unpin := r.gate.pinCurrent()
	request.MinFloor, request.Floor = r.gate.getFloors()
	r.isClaiming, r.claimTime = true, time.Now()
	r.start(func() func() error {
		startTime := time.Now()
		result, err := r.relay.claimChunks(r.ctx, request)
		duration := time.Since(startTime)
		return func() error {
			defer unpin()
			if r.isClaiming = false; err != nil {
				return r.recordFailure(err)
			}
			if r.roundTrip == 0 || duration < r.roundTrip {
				r.roundTrip = duration
			}
			if result.IsBehind && !r.isBehind {
				r.catchUpWindow.setSize(max(r.catchUpWindow.size, r.proposalWindow.size))
			}
			if result.DelaysProposals {
				r.followPreparingMember()
			} else if len(proposals) > 0 {
				r.isBehind = result.IsBehind
			}
			for _, next := range result.Offers {
				r.acceptOffer(next)
			}
			return nil
		}
	})
}

// followPreparingMember ends the round if DDL waits for that, so that the targets replay it at the same time.
func (r *round) followPreparingMember() {
	if r.retryTime = time.Now().Add(minRetryDelay); r.hasApplierStopped {
		r.requestEnd(time.Now())
	}
}

// acceptOffer ignores a chunk that the table does not need, or that lacks a transaction which the applier has admitted.
func (r *round) acceptOffer(offered offer) {
	table := r.tables[offered.Table]
	if table == nil || table.failure != nil || table.getPhase() >= tableScanned || table.layout != offered.Layout ||
		offered.Range.Start >= table.end || table.claimed.CountCovered(offered.Range) > 0 {
		return
	}
	if !table.hasKey() && !r.sharesSnapshot(table, offered) {
		return
	}
	// The export of a table without a key has its own pin, until the applier filters by that snapshot.
	unpin := func() {}
	if offered.Exported == nil {
		unpin = r.gate.pinFloor(offered.Floor)
	}
	if unpin != nil {
		accepted := &chunk{offer: offered, table: table, unpin: unpin, offerTime: time.Now()}
		table.claimed.AddRange(offered.Range)
		table.chunks, r.offered, r.chunkCount = append(table.chunks, accepted), append(r.offered, accepted), r.chunkCount+1
	}
}

// sharesSnapshot reports whether offered has the one snapshot of a table without a key. The first chunk chooses that.
func (r *round) sharesSnapshot(table *tableLoad, offered offer) bool {
	if offered.Exported == nil {
		return table.exported == nil && offered.Range == snapshot.WholeTable
	}
	r.adoptExport(table, *offered.Exported)
	return table.exported != nil && table.exported.Name == offered.Exported.Name
}

func (r *round) startExport(table *tableLoad) {
	if r.isExporting {
		return
	}
	r.isExporting = true
	unpin := r.gate.pinCurrent()
	minFloor, latestFloor := r.gate.getFloors()
	r.start(func() func() error {
		exported, err := r.exportSnapshot(r.ctx, table.tableState, minFloor, latestFloor)
		return func() error {
			defer unpin()
			if r.isExporting = false; err != nil {
				return r.handleReadError(table, err)
			}
			// The lease on a snapshot that another has overtaken expires.
			r.adoptExport(table, exported)
			return nil
		}
	})
}

// adoptExport makes exported the snapshot of table, unless that has one or the applier has passed it.
func (r *round) adoptExport(table *tableLoad, exported exportedSnapshot) {
	if table.exported != nil || len(table.chunks) > 0 || table.getPhase() >= tableScanned {
		return
	}
	unpin := r.gate.pinFloor(exported.Floor)
	if unpin == nil {
		return
	}
	ctx, release := context.WithCancel(r.ctx)
	go r.holdLease(ctx, exported.Name)
	table.needsExport, table.exported, table.releaseExport, table.unpinExport = true, &exported, release, unpin
	table.lane.prioritizeTable(table)
}

func (t *tableLoad) endExportIfUnused() {
	if t.exported == nil {
		return
	}
	isUnused := len(t.chunks) == 0 && (t.failure != nil || t.getPhase() >= tableScanned)
	if isUnused || t.getPhase() != tableEmpty {
		t.unpinExport()
	}
	if isUnused {
		t.releaseExport()
	}
}

func (r *round) startTransfer(next *chunk) {
	ctx, cancel := context.WithCancelCause(r.ctx)
	next.startTime, next.cancelTransfer, r.transferring = time.Now(), cancel, append(r.transferring, next)
	r.changeUsage(next.table.lane, next.ExpectedBytes, 1)
	r.changeTransferUsage(next, 1)
	read := r.newReadRequest(next.table.tableState)
	r.start(func() func() error {
		defer cancel(nil)
		ctx, worker := stage.StartWorker(ctx, stage.Transfer)
		defer worker.Stop()
		worker.Set(stage.WaitNetwork)
		receive := r.newReceiver(ctx, &next.response)
		err := r.relay.readChunk(ctx, next.offer, read, func(message []byte) error {
			if next.headerTime.IsZero() {
				next.headerTime = time.Now()
			}
			return receive(message)
		})
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		endTime := time.Now()
		return func() error { return r.completeTransfer(next, endTime, err) }
	})
}

// recordTransfer updates the windows and the relay policy with the result of a transfer that is still in those windows.
func (r *round) recordTransfer(received *chunk, endTime time.Time, err error) {
	policy := &r.relay.policy
	if err != nil {
		// A site that cannot reach the donor proposes nothing, but is still assigned catch-up reads.
		if !r.isDirect(received) && (rpc.GetCode(err) == "" || received.IsCatchUp && isLinkFailure(err)) {
			policy.recordFailure(received.RelaySite, received.offerTime)
		}
		return
	}
	targetLatency := r.getTargetLatency()
	if r.isDirect(received) {
		policy.directDuration, policy.directBytes = endTime.Sub(received.startTime), received.ExpectedBytes
		if 2*endTime.Sub(received.headerTime) > targetLatency {
			r.relay.slowTransferTime.Store(&endTime)
		}
		header := received.response.header
		received.table.lane.readWindow.recordLatency(received.ExpectedBytes, header.RowsDuration, targetLatency)
		// Like a round trip, the other windows must cover the donor's fixed delay and its work on this table.
		received.startTime = received.startTime.Add(min(header.WaitDuration+header.RowsDuration, policy.directDuration))
		r.proposalWindow.recordLatency(received.ExpectedBytes, endTime.Sub(received.startTime), targetLatency)
	} else {
		policy.recordSuccess(received.RelaySite)
		if received.ProposerSite == r.env.Node.Site {
			// A smaller window would not shorten the wait for the other site's applier.
			preparation := received.headerTime.Sub(received.startTime)
			r.catchUpWindow.recordLatency(received.ExpectedBytes, max(preparation-received.response.header.WaitDuration, 0),
				catchUpLatencyFactor*targetLatency)
			r.isCatchUpSlow = 2*preparation > catchUpLatencyFactor*targetLatency
		}
		// The time before the header is another site's, and must not shrink the windows of this one's link and loaders.
		received.startTime = received.headerTime
	}
	r.transferWindow.recordLatency(received.ExpectedBytes, endTime.Sub(received.startTime), 2*targetLatency)
}

func (r *round) completeTransfer(received *chunk, endTime time.Time, err error) error {
	r.recordTransfer(received, endTime, err)
	r.changeTransferUsage(received, -1)
	r.transferring = slices.DeleteFunc(r.transferring, func(next *chunk) bool { return next == received })
	if err != nil {
		r.abandonChunk(received)
		return r.handleReadError(received.table, err)
	}
	r.failureStart = time.Time{}
	r.retryBackoff.Reset()
	received.table.recordSize(received)
	if received.response.header.IsTooLarge {
		r.abandonChunk(received)
	} else {
		r.arrived = append(r.arrived, received)
	}
	return nil
}

func (r *round) handleReadError(table *tableLoad, err error) error {
	switch {
	case errors.Is(err, errOverdue):
	case isLinkFailure(err):
		return r.recordFailure(err)
	case rpc.GetCode(err) != codeChunkEvicted:
		r.failTable(table, err)
	}
	return nil
}

// recordFailure delays the next claim. It returns err once nothing has arrived for maxFailureDuration, so that status
// shows it, unless the end of the round would lose the chunks of an open snapshot.
func (r *round) recordFailure(err error) error {
	if r.failureStart.IsZero() {
		r.failureStart = time.Now()
		r.env.Logger.Warn("the initial copy repeats a failed read", "error", err.Error())
	}
	if time.Now().After(r.retryTime) {
		r.retryTime = time.Now().Add(r.retryBackoff.Advance())
	}
	timeout := maxFailureDuration
	for _, table := range r.tables {
		if table.exported != nil && table.failure == nil && table.getPhase() < tableScanned {
			timeout = maxExportLease
		}
	}
	if time.Since(r.failureStart) > timeout {
		return err
	}
	return nil
}

// abandonChunk makes the range of a chunk that no loader has taken unclaimed again.
func (r *round) abandonChunk(abandoned *chunk) {
	abandoned.table.claimed.RemoveRange(abandoned.Range)
	abandoned.table.lane.prioritizeTable(abandoned.table)
	r.removeChunk(abandoned)
}

func (r *round) removeChunk(removed *chunk) {
	table := removed.table
	table.chunks = slices.DeleteFunc(table.chunks, func(next *chunk) bool { return next == removed })
	if r.chunkCount--; !removed.startTime.IsZero() {
		r.changeUsage(table.lane, removed.ExpectedBytes, -1)
	}
	removed.unpin()
	table.endExportIfUnused()
	if len(table.chunks) == 0 && table.getPhase() == tableScanned {
		r.awaitLog(table)
	}
}
