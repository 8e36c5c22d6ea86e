package undecoded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/topology"
)

// followerState is what a replica knows of the primary.
type followerState struct {
	// origin is nil until it has been read on the service's connection.
	origin *origin
	// primary has the latest description of each of the primary's collections, without changes and items.
	primary map[string]collectionChanges
	// followedTimes has, for each collection, a time before which every change on the primary has reached this copy.
	followedTimes map[string]time.Time
	// provedAttempt is the latest attempt whose proof succeeded. Nothing is written until it is decided.
	provedAttempt uint64
	// completedEpoch and completedHorizon are those of the latest round that wrote every changed large object.
	completedEpoch, completedHorizon uint64
	// replacedCount is the number of objects in lagproof.replaced_large_object.
	replacedCount int64
}

func (s *Service) followPrimary(ctx context.Context, known topology.State, isDue func(*collection) bool) error {
	// A refresh would add what a client has written since the vote. After a restart, only a refresh gives an index.
	_ = s.adoptVotedObjects(ctx, known)
	refreshError := s.refreshCollections(ctx, known, isDue)
	err := s.adoptVotedObjects(ctx, known)
	if err == nil {
		err = s.applyChanges(ctx, known, false)
	}
	if c := s.collections[largeObjectsName]; c != nil && err == nil && refreshError == nil && !known.IsPreparing(known.Cutover.Attempt) {
		err = c.objects.rereadObjects(ctx, s.connection)
	}
	return cmp.Or(refreshError, err, s.countReplacedObjects(ctx))
}

func (s *Service) countReplacedObjects(ctx context.Context) error {
	return s.sharedPool.QueryRow(ctx, "SELECT count(*) FROM lagproof.replaced_large_object WHERE byte_offset = 0").
		Scan(&s.follower.replacedCount)
}

// applyChanges asks the primary for its changes, and writes them. It continues after the failure of one collection.
func (s *Service) applyChanges(ctx context.Context, known topology.State, isInPause bool) error {
	request := changesRequest{Epoch: known.Epoch, Cursors: map[string]cursor{}}
	for name, c := range s.collections {
		request.Cursors[name] = c.index.getState().primaryCursor
	}
	objects := s.collections[largeObjectsName]
	if objects != nil && s.connection != nil {
		followed, err := s.loadOrigin(ctx)
		if err != nil {
			return err
		} else if followed.epoch == known.Epoch {
			request.History = followed.history
		}
	}
	primary, _ := s.environment.Config.FindAgent(s.environment.Node.Shard, known.PrimarySite)
	requestTime := time.Now()
	response, err := changesEndpoint.Call(ctx, s.environment.Client, primary, request)
	if err != nil {
		return err
	}
	s.isAnyExpected.Store(len(response.Collections)+len(s.collections) > 0)
	hasObjects := slices.ContainsFunc(response.Collections, func(changes collectionChanges) bool { return changes.Name == largeObjectsName })
	if objects != nil && !hasObjects {
		response.Collections = append(response.Collections, collectionChanges{Name: objects.name, IsIndexed: true, Changes: indexChanges{IsComplete: true}})
	}
	s.recordPrimaryCollections(response.Collections)
	var failures []error
	for _, changes := range response.Collections {
		err := s.applyCollection(ctx, known, changes, response, isInPause)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", describeCollection(changes.Name), err))
		} else if changes.IsIndexed || changes.IsAcceptedAsEmpty {
			s.follower.followedTimes[changes.Name] = requestTime.Add(-changes.Age)
			if changes.Horizon > 0 {
				s.follower.completedEpoch, s.follower.completedHorizon = known.Epoch, changes.Horizon
			}
		}
	}
	return cmp.Or(failures...)
}

func (s *Service) recordPrimaryCollections(collections []collectionChanges) {
	s.follower.primary = map[string]collectionChanges{}
	followedTimes := map[string]time.Time{}
	for _, description := range collections {
		description.Changes, description.Items = indexChanges{}, nil
		s.follower.primary[description.Name], followedTimes[description.Name] = description, s.follower.followedTimes[description.Name]
	}
	s.follower.followedTimes = followedTimes
}

func (s *Service) applyCollection(
	ctx context.Context, known topology.State, changes collectionChanges, response changesResponse, isInPause bool,
) error {
	c, err := s.findIndexedCollection(ctx, known, changes)
	switch {
	case err != nil:
		return err
	case changes.IsAcceptedAsEmpty && c.table != nil:
		return c.table.clearRows(ctx)
	case !changes.IsIndexed:
		return nil
	case c.refreshTime.IsZero():
		return cmp.Or(c.prepareError, c.refreshError, errors.New("this copy has not been read yet"))
	case c.store.getLayout() != changes.Layout:
		c.nextRefreshTime = time.Time{}
		return fmt.Errorf("this copy has the columns (%s), and the primary has (%s)", c.store.getLayout(), changes.Layout)
	}
	if err := c.index.followPrimary(changes.Changes); err != nil {
		return err
	}
	if c.objects != nil {
		if err := s.followHistory(ctx, known, c, response); err != nil {
			return err
		}
	}
	keys, primaryKeys := c.index.listDifferences()
	if len(keys) == 0 {
		return nil
	}
	if len(keys) > maxInlineKeyCount {
		s.publishState(known, nil) // The copy can take long.
	}
	fetch, err := s.newFetchFunc(known, changes, !isInPause && len(keys) > maxInlineKeyCount)
	if err == nil {
		err = c.store.writeItems(ctx, keys, primaryKeys, fetch)
	}
	// Large objects are read back as they are written. In the pause, the caller refreshes every index.
	if c.table != nil && !isInPause {
		err = cmp.Or(err, c.refreshIndex(ctx, s.connection))
	}
	return err
}

// findIndexedCollection returns this copy's collection for changes, with an index if changes has one.
func (s *Service) findIndexedCollection(ctx context.Context, known topology.State, changes collectionChanges) (*collection, error) {
	c := s.collections[changes.Name]
	switch {
	case c == nil && changes.Name != largeObjectsName:
		return nil, errors.New("this copy does not have it as an unlogged table yet")
	case c == nil && catalog.IsExcluded(s.environment.Config.Schema.Exclude, catalog.LargeObjectTable):
		return nil, fmt.Errorf("schema.exclude lists %s on this node, and not on the primary's", largeObjectsName)
	case c == nil:
		if err := s.ensureConnection(ctx); err != nil {
			return nil, err
		}
		c = s.addCollection(listedCollection{TableName: catalog.LargeObjectTable})
		return c, c.refreshIndex(ctx, s.connection)
	case c.isOversized && changes.IsIndexed && !isAcceptedAsEmpty(known, c.name):
		// The primary's table has shrunk, or this one has more dead rows.
		if err := c.table.clearRows(ctx); err != nil {
			return nil, err
		}
		c.isOversized = false
		return c, c.refreshIndex(ctx, s.connection)
	}
	return c, nil
}

// followHistory precedes the writes of large objects. If the primary does not continue the history that this copy has
// followed, only the objects that both have are known to be the primary's.
func (s *Service) followHistory(ctx context.Context, known topology.State, c *collection, response changesResponse) error {
	followed, err := s.loadOrigin(ctx)
	if err != nil {
		return err
	}
	next := origin{epoch: known.Epoch, history: cmp.Or(response.History, followed.history)}
	var copied map[uint64]digest
	switch {
	case response.HasLostHistory || !isContinued(known, followed.epoch, s.environment.Node.Site):
		copied, next.history, s.follower.completedEpoch = c.index.listAgreedEntries(), response.History, 0
	case followed.epoch != known.Epoch:
		next.history, next.horizon = response.History, cutoverHorizon
	case s.follower.completedEpoch == known.Epoch:
		next.horizon = s.follower.completedHorizon
	default:
		next.horizon = followed.horizon
	}
	c.objects.followedHorizon = next.horizon
	return s.saveOrigin(ctx, next, copied)
}

// newFetchFunc returns a function that uses the items of changes if they cover its keys, and otherwise asks the primary.
func (s *Service) newFetchFunc(known topology.State, changes collectionChanges, isBulk bool) (fetchFunc, error) {
	var inlineKeys map[uint64]digest
	var inlineItems []item
	if changes.Items != nil {
		var err error
		if inlineItems, err = compressed.Unmarshal[[]item](changes.Items); err != nil {
			return nil, err
		}
		inlineKeys = changes.Changes.decodeEntries()
	}
	primary, _ := s.environment.Config.FindAgent(s.environment.Node.Shard, known.PrimarySite)
	return func(ctx context.Context, keys []uint64, visit func([]item) error) error {
		if !slices.ContainsFunc(keys, func(key uint64) bool {
			_, isInline := inlineKeys[key]
			return !isInline
		}) {
			items := slices.DeleteFunc(slices.Clone(inlineItems), func(inline item) bool {
				_, isFound := slices.BinarySearch(keys, inline.Key)
				return !isFound
			})
			if len(items) == 0 {
				return nil
			}
			return visit(items)
		}
		if isBulk {
			if err := s.environment.WaitUntilResumed(ctx); err != nil {
				return err
			}
		}
		request := itemsRequest{Epoch: known.Epoch, Name: changes.Name, Layout: changes.Layout, Keys: keys, IsBulk: isBulk}
		return itemsEndpoint.Receive(ctx, s.environment.Client, primary, request, func(message []byte) error {
			items, err := compressed.Unmarshal[[]item](message)
			if err != nil {
				return err
			}
			return visit(items)
		})
	}, nil
}
