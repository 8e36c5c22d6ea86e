package undecoded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	changesEndpoint rpc.Endpoint[changesRequest, changesResponse] = "/undecoded/changes"
	// itemsEndpoint sends compressed []item.
	itemsEndpoint rpc.StreamEndpoint[itemsRequest] = "/undecoded/items"
)

const (
	// messageSize is the size of the items after which a message ends.
	messageSize = 1 << 20
	// maxInlineKeyCount bounds the changes whose items accompany them, which saves a round trip.
	maxInlineKeyCount = 2000
)

var errTooLarge = errors.New("the items exceed one message")

type changesRequest struct {
	Epoch uint64 `json:"epoch"`
	// Cursors is keyed by the name of a collection.
	Cursors map[string]cursor `json:"cursors"`
	// History is the latest version that the replica has followed in Epoch, or zero.
	History historyVersion `json:"history"`
}

type changesResponse struct {
	Collections []collectionChanges `json:"collections"`
	History     historyVersion      `json:"history"`
	// HasLostHistory is true if the primary has been restored to a state before the request's History.
	HasLostHistory bool `json:"has_lost_history"`
}

// collectionChanges describes one collection of the primary.
type collectionChanges struct {
	Name string `json:"name"`
	// IsAcceptedAsEmpty is true for a table that must be empty on a replica.
	IsAcceptedAsEmpty bool `json:"is_accepted_as_empty"`
	// IsIndexed is false if the primary cannot serve the collection, and the remaining fields are then zero.
	IsIndexed bool         `json:"is_indexed"`
	Layout    string       `json:"layout"`
	Changes   indexChanges `json:"changes"`
	// Items is nil, or a compressed []item with those of every changed key.
	Items []byte `json:"items"`
	// Age is the time since the start of the latest refresh, and RefreshDuration the expected duration of the next.
	Age             time.Duration `json:"age_ns"`
	RefreshDuration time.Duration `json:"refresh_duration_ns"`
	// FullScanReason is the result of objectStore.describeFullScan.
	FullScanReason string `json:"full_scan_reason"`
	// Horizon is 0, or a transaction ID before which Changes includes every write of a large object.
	Horizon uint64 `json:"horizon"`
}

type itemsRequest struct {
	Epoch  uint64   `json:"epoch"`
	Name   string   `json:"name"`
	Layout string   `json:"layout"`
	Keys   []uint64 `json:"keys"`
	// IsBulk is true for a read that yields to the application.
	IsBulk bool `json:"is_bulk"`
}

// publishedState is what a primary serves. It is immutable.
type publishedState struct {
	// epoch is 0 unless the copy was the primary at the latest refresh.
	epoch       uint64
	history     historyVersion
	collections map[string]publishedCollection
}

type publishedCollection struct {
	description collectionChanges
	refreshTime time.Time
	index       *index
	store       store
}

func (s *Service) refreshPrimary(ctx context.Context, known topology.State, isDue func(*collection) bool) error {
	s.follower = followerState{}
	for _, c := range s.collections {
		c.index.forgetPrimary()
	}
	err := s.refreshCollections(ctx, known, isDue)
	s.isAnyExpected.Store(len(s.collections) > 0)
	return errors.Join(err, s.recordHistory(ctx))
}

// publishCollections lets the replicas read the indexes.
func (s *Service) publishCollections(known topology.State) {
	published := &publishedState{history: s.history, collections: map[string]publishedCollection{}}
	if known.PrimarySite == s.environment.Node.Site && s.listedEpoch == known.Epoch {
		published.epoch = known.Epoch
	}
	for name, c := range s.collections {
		description := collectionChanges{
			Name: name, IsAcceptedAsEmpty: isAcceptedAsEmpty(known, name), RefreshDuration: c.getRefreshDuration(),
			IsIndexed: !c.refreshTime.IsZero() && (c.objects == nil || s.history.Version > 0), Layout: c.store.getLayout(),
		}
		if c.objects != nil {
			description.FullScanReason, description.Horizon = c.objects.describeFullScan(), c.objects.clock.horizon
		}
		published.collections[name] = publishedCollection{description, c.refreshTime, c.index, c.store}
	}
	s.published.Store(published)
}

func (s *Service) getPublishedState(epoch uint64) (*publishedState, error) {
	published := s.published.Load()
	if known, _ := s.environment.Topology.Get(); published.epoch != epoch || known.Epoch != epoch {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "site %s does not yet or no longer serve epoch %d", s.environment.Node.Site, epoch)
	}
	return published, nil
}

func (s *Service) serveChanges(ctx context.Context, request changesRequest) (response changesResponse, _ error) {
	published, err := s.getPublishedState(request.Epoch)
	if err != nil {
		return response, err
	}
	response.History = published.history
	if response.HasLostHistory, err = s.hasLostHistory(ctx, published.history, request.History); err != nil {
		return response, err
	}
	for _, name := range slices.Sorted(maps.Keys(published.collections)) {
		c := published.collections[name]
		if c.description.IsIndexed {
			c.description.Age, c.description.Changes = time.Since(c.refreshTime), c.index.listChanges(request.Cursors[name])
			if c.description.Items, err = c.readInlineItems(ctx); err != nil {
				s.environment.Logger.Debug("the replica will ask for the changed items", "collection", name, "error", err)
			}
		}
		response.Collections = append(response.Collections, c.description)
	}
	return response, nil
}

// readInlineItems returns nil unless the changed items fit into one message.
func (c publishedCollection) readInlineItems(ctx context.Context) ([]byte, error) {
	changes := c.description.Changes
	if keyCount := len(changes.Entries) / encodedEntrySize; changes.IsComplete || keyCount == 0 || keyCount > maxInlineKeyCount {
		return nil, nil
	}
	var items []item
	var size int
	err := c.store.readItems(ctx, slices.Sorted(maps.Keys(changes.decodeEntries())), func(read item) error {
		if items, size = append(items, read), size+read.getSize(); size > messageSize {
			return errTooLarge
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return compressed.Marshal(items)
}

func (i item) getSize() (size int) {
	for _, value := range i.Values {
		size += len(value) + 4
	}
	return size + 16
}

func (s *Service) serveItems(ctx context.Context, request itemsRequest, send func([]byte) error) error {
	published, err := s.getPublishedState(request.Epoch)
	if err != nil {
		return err
	}
	c, isListed := published.collections[request.Name]
	if !isListed && request.Name == largeObjectsName {
		// A replica needs the evidence before it removes its last objects.
		c.store = &objectStore{pool: s.pool}
	} else if !c.description.IsIndexed || c.store.getLayout() != request.Layout {
		return rpc.Errorf(rpc.CodeUnavailable, "%s has changed on the primary", describeCollection(request.Name))
	}
	var items []item
	var size int
	sendItems := func() error {
		message, err := compressed.Marshal(items)
		if err == nil && request.IsBulk {
			err = s.waitForBytes(ctx, size)
		}
		if items, size = items[:0], 0; err != nil {
			return err
		}
		return send(message)
	}
	err = c.store.readItems(ctx, request.Keys, func(read item) error {
		if items, size = append(items, read), size+read.getSize(); size < messageSize {
			return nil
		}
		return sendItems()
	})
	if err == nil && len(items) > 0 {
		err = sendItems()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", describeCollection(request.Name), err)
	}
	return nil
}
