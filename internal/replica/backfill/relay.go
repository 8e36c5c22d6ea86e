package backfill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// maxMemberDelay is how long one target may hold up a read that others are waiting for.
	maxMemberDelay = time.Minute
	// leaseCheckInterval is how often a waiting read looks for expired leases.
	leaseCheckInterval = 250 * time.Millisecond
	// subscriberBufferSize is the number of blocks by which the targets of one read may differ.
	subscriberBufferSize = 16
	maxCachedRanges      = 100_000
)

// relay makes each chunk leave the primary's site once. It gives all targets the same key ranges, holds a
// request until the other targets that will make it have done so, and sends one read of the donor to all.
//
// It stores no rows. A read starts after every request that it serves, so it is as current as a direct one.
type relay struct {
	env     *host.Environment
	members host.Watched[map[string]member]

	readsMutex sync.Mutex
	// waitingReads holds the subscribers of each read that has not started, by readRequest.getIdentity.
	waitingReads map[string][]*subscriber

	rangesMutex sync.Mutex
	// plannedRanges maps a table version and an unplanned range to the part of it that is loaded next.
	plannedRanges map[string]snapshot.Range
}

// member is a target that is copying.
type member struct {
	memberReport
	leaseExpiry time.Time
	// requested lists the chunks of Pending whose requests have arrived, possibly with other bounds than those of other
	// members.
	requested []chunkID
	// ignoredUntil is the chunk for which the member exceeded maxMemberDelay. No read waits for it before it gets
	// there.
	ignoredUntil chunkID
}

type subscriber struct {
	ctx      context.Context
	site     string
	messages chan []byte
	// err is the result of the read, valid once messages is closed.
	err error
}

func registerRelay(env *host.Environment) {
	r := &relay{env: env, waitingReads: map[string][]*subscriber{}, plannedRanges: map[string]snapshot.Range{}}
	relayReportEndpoint.Handle(env.Server, func(_ context.Context, report memberReport) (rpc.Empty, error) {
		r.recordReport(report)
		return rpc.Empty{}, nil
	})
	relayPlanEndpoint.Handle(env.Server, r.planChunks)
	relayReadEndpoint.Handle(env.Server, r.sendRows)
}

// updateMember replaces the map, because readers use it without a lock.
func (r *relay) updateMember(site string, modify func(*member)) {
	r.members.Update(func(members *map[string]member) {
		updated := (*members)[site]
		modify(&updated)
		replacement := map[string]member{}
		maps.Copy(replacement, *members)
		replacement[site] = updated
		*members = replacement
	})
}

func (r *relay) recordReport(report memberReport, requested ...chunkID) {
	r.updateMember(report.Site, func(current *member) {
		if report.Sequence > current.Sequence || !current.hasLease() {
			current.memberReport, current.leaseExpiry = report, time.Now().Add(leaseDuration)
		}
		current.requested = slices.DeleteFunc(slices.Concat(current.requested, requested), func(id chunkID) bool {
			return !slices.Contains(current.Pending, id)
		})
	})
}

func (m member) hasLease() bool {
	return time.Now().Before(m.leaseExpiry)
}

func (m member) willRequest(id chunkID) bool {
	isActive := m.hasLease() && !m.IsIdle && m.Cursor.compare(m.ignoredUntil) >= 0
	isAhead := !m.IsCursorAtEnd && m.Cursor.compare(id) < 0
	return isActive && (isAhead || slices.Contains(m.Pending, id) && !slices.Contains(m.requested, id))
}

func (r *relay) planChunks(ctx context.Context, request planRequest) ([]snapshot.Range, error) {
	formatKey := func(rest snapshot.Range) string {
		return fmt.Sprintf("%s %q %q", request.Version, request.Table.KeyColumns, rest)
	}
	r.rangesMutex.Lock()
	defer r.rangesMutex.Unlock()
	ranges := request.collectRanges(func(rest snapshot.Range) (snapshot.Range, bool) {
		next, isFound := r.plannedRanges[formatKey(rest)]
		return next, isFound
	})
	if len(ranges) > 0 {
		return ranges, nil
	}
	ranges, err := planEndpoint.Call(ctx, r.env.Client, findDonor(r.env), request)
	if len(r.plannedRanges) > maxCachedRanges {
		clear(r.plannedRanges)
	}
	rest := request.Range
	for _, next := range ranges {
		r.plannedRanges[formatKey(rest)] = next
		rest.After = next.Through
	}
	return ranges, convertDonorError(err)
}

// convertDonorError tells a target whether it should try the donor itself.
func convertDonorError(err error) error {
	if err != nil && rpc.GetCode(err) == "" {
		return rpc.Errorf(codeRelayFailed, "%v", err)
	}
	return err
}

func (r *relay) sendRows(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
	own := &subscriber{ctx: ctx, site: request.Report.Site, messages: make(chan []byte, subscriberBufferSize)}
	r.addSubscriber(request, own)
	// The update also wakes the read, which may have been waiting for this subscriber.
	r.recordReport(request.Report, request.Read.getChunkID())
	for {
		select {
		case message, isOpen := <-own.messages:
			if !isOpen {
				return own.err
			}
			if err := send(message); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *relay) addSubscriber(request relayReadRequest, added *subscriber) {
	identity := request.Read.getIdentity()
	r.readsMutex.Lock()
	defer r.readsMutex.Unlock()
	if r.waitingReads[identity] == nil {
		go func() { r.broadcastRead(request.Read, r.gatherSubscribers(identity, request.Read.getChunkID())) }()
	}
	r.waitingReads[identity] = append(r.waitingReads[identity], added)
}

// gatherSubscribers waits until no other member will request the read, and closes it to new subscribers.
func (r *relay) gatherSubscribers(identity string, id chunkID) []*subscriber {
	for deadline := time.Now().Add(maxMemberDelay); ; {
		members, changed := r.members.Get()
		r.readsMutex.Lock()
		subscribers := r.waitingReads[identity]
		absentSites := slices.DeleteFunc(slices.Collect(maps.Keys(members)), func(site string) bool {
			return !members[site].willRequest(id) ||
				slices.ContainsFunc(subscribers, func(present *subscriber) bool { return present.site == site })
		})
		isComplete := len(absentSites) == 0 || time.Now().After(deadline) ||
			!slices.ContainsFunc(subscribers, (*subscriber).isConnected)
		if isComplete {
			delete(r.waitingReads, identity)
		}
		r.readsMutex.Unlock()
		if isComplete {
			for _, site := range absentSites {
				r.updateMember(site, func(absent *member) { absent.ignoredUntil = id })
			}
			return subscribers
		}
		select {
		case <-changed:
		case <-time.After(leaseCheckInterval):
		}
	}
}

func (s *subscriber) isConnected() bool {
	return s.ctx.Err() == nil
}

func (s *subscriber) finishRead(err error) {
	s.err = err
	close(s.messages)
}

// broadcastRead runs one read of the donor for as long as any subscriber is connected.
func (r *relay) broadcastRead(request readRequest, subscribers []*subscriber) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for _, next := range subscribers {
			<-next.ctx.Done()
		}
	}()
	remaining := slices.Clone(subscribers)
	err := readEndpoint.Receive(ctx, r.env.Client, findDonor(r.env), request, func(message []byte) error {
		isShared := len(remaining) > 1
		remaining = slices.DeleteFunc(remaining, func(next *subscriber) bool {
			isDelivered := r.deliverMessage(next, message, isShared)
			if !isDelivered {
				next.finishRead(rpc.Errorf(codeRelayFailed,
					"site %s stopped receiving a chunk that it shares with other sites", next.site))
			}
			return !isDelivered
		})
		return nil
	})
	for _, next := range remaining {
		next.finishRead(convertDonorError(err))
	}
}

func (r *relay) deliverMessage(destination *subscriber, message []byte, isShared bool) bool {
	for deadline := time.Now().Add(maxMemberDelay); ; {
		select {
		case destination.messages <- message:
			return true
		case <-destination.ctx.Done():
			return false
		case <-time.After(leaseCheckInterval):
			if members, _ := r.members.Get(); isShared &&
				(!members[destination.site].hasLease() || time.Now().After(deadline)) {
				return false
			}
		}
	}
}
