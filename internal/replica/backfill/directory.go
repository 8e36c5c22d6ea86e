package backfill

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// offerRetention is how long a chunk is offered to the members that have not claimed since its proposal.
	offerRetention = 5 * time.Second
	// memberLease is how long a claim makes its site a member.
	memberLease = 3 * time.Second
	// maxPreparationWait is how long targets wait for one that cannot load yet.
	maxPreparationWait = 20 * time.Second
	// maxProposalDelay is the same for targets that are loading. Each chunk that it misses would cost a catch-up read.
	maxProposalDelay = 5 * time.Second
)

// directory makes each row leave the primary's site once. It runs beside the donor and handles no row. A target reads
// the chunks that it proposes into its own relay, and the directory offers them to the others. So each target relays in
// proportion to its own rate, and none waits for another: one that is slower skips chunks. When it proposes their
// ranges later, a target that has loaded them supplies the rows.
type directory struct {
	mutex   sync.Mutex
	epoch   uint64
	members map[string]*member
	// offers are in the order of their proposals. expiredCount earlier ones have been removed.
	offers       []timedOffer
	expiredCount int
	tables       map[change.TableName]*loadedTable
	// catchUpCount distributes the catch-up reads over the sites that can serve them.
	catchUpCount int
}

// member is the last claim of a site.
type member struct {
	floor       change.Position
	leaseExpiry time.Time
	// preparationStart is zero unless the site is preparing.
	preparationStart time.Time
	// seenCount is the number of offers, with the expired ones, that the site has received or cannot use.
	seenCount int
}

type timedOffer struct {
	offer
	expiry time.Time
}

// loadedTable has the ranges that each site has reported for the latest layout of a table. They only guide the choice
// of a relay, which reads any row that it lacks from the donor.
type loadedTable struct {
	layout       [sha256.Size]byte
	rangesBySite map[string]snapshot.RangeSet
}

func newDirectory() *directory {
	return &directory{members: map[string]*member{}, tables: map[change.TableName]*loadedTable{}}
}

func (d *directory) claimChunks(_ context.Context, request claimRequest) (result claimResponse, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if request.Epoch < d.epoch {
		return result, rpc.Errorf(rpc.CodeUnavailable, "the claim has epoch %d, and another had %d", request.Epoch, d.epoch)
	} else if request.Epoch > d.epoch {
		d.epoch, d.offers = request.Epoch, nil
		clear(d.members)
		clear(d.tables)
	}
	claimant := d.recordMember(request)
	for site, other := range d.members {
		if time.Now().After(other.leaseExpiry) {
			delete(d.members, site)
		} else if other != claimant && time.Since(other.preparationStart) < maxPreparationWait {
			result.HasPreparingMember = true
			result.DelaysProposals = result.DelaysProposals || time.Since(other.preparationStart) < maxProposalDelay
		}
	}
	for len(d.offers) > 0 && time.Now().After(d.offers[0].expiry) {
		d.offers, d.expiredCount = d.offers[1:], d.expiredCount+1
	}
	if request.MaxChunkBytes == 0 {
		return result, nil
	}
	unseen := d.listUnseenOffers(claimant, request)
	result.Offers = unseen
	for _, next := range request.Proposals {
		if result.DelaysProposals && next.Exported == nil {
			continue
		}
		loadedSites := slices.DeleteFunc(d.listLoadedSites(next.tableRange), func(site string) bool { return site == request.Site })
		suppliers := slices.DeleteFunc(slices.Clone(loadedSites), func(site string) bool { return slices.Contains(request.AvoidedSites, site) })
		result.IsBehind = result.IsBehind || len(suppliers) > 0
		// The site proposes again once it knows how far the others have come in this table. If it is behind them, only an
		// overlap matters; their offers would otherwise displace all of its proposals.
		if !slices.ContainsFunc(unseen, func(other offer) bool {
			return other.Table == next.Table && other.Range.End > next.Range.Start &&
				(len(loadedSites) == 0 || other.Range.Start < next.Range.End)
		}) {
			result.Offers = append(result.Offers, d.addOffer(next, loadedSites, suppliers))
		}
	}
	claimant.seenCount = d.expiredCount + len(d.offers)
	return result, nil
}

func (d *directory) recordMember(request claimRequest) *member {
	claimant := d.members[request.Site]
	if claimant == nil {
		claimant = &member{seenCount: d.expiredCount + len(d.offers)}
		d.members[request.Site] = claimant
	}
	claimant.floor, claimant.leaseExpiry = request.Floor, time.Now().Add(memberLease)
	if !request.IsPreparing {
		claimant.preparationStart = time.Time{}
	} else if claimant.preparationStart.IsZero() {
		claimant.preparationStart = time.Now()
	}
	for _, loaded := range request.Loaded {
		table := d.tables[loaded.Table]
		if table == nil || table.layout != loaded.Layout {
			table = &loadedTable{layout: loaded.Layout, rangesBySite: map[string]snapshot.RangeSet{}}
			d.tables[loaded.Table] = table
		}
		ranges := table.rangesBySite[request.Site]
		ranges.AddRange(loaded.Range)
		table.rangesBySite[request.Site] = ranges
	}
	return claimant
}

func (d *directory) listUnseenOffers(claimant *member, request claimRequest) (offers []offer) {
	for _, next := range d.offers[max(claimant.seenCount-d.expiredCount, 0):] {
		isCurrent := next.Floor >= request.MinFloor || next.Exported != nil
		if isCurrent && next.ExpectedBytes <= request.MaxChunkBytes && slices.Contains(next.ReaderSites, request.Site) &&
			!slices.Contains(request.AvoidedSites, next.RelaySite) {
			offers = append(offers, next.offer)
		}
	}
	return offers
}

// addOffer precedes the read and follows every barrier that a member has reported, so the latest of them is the floor.
// suppliers are those of loadedSites that may be the relay.
func (d *directory) addOffer(proposed proposal, loadedSites, suppliers []string) offer {
	added := offer{proposal: proposed, ID: rand.Text(), RelaySite: proposed.ProposerSite}
	for site, next := range d.members {
		if added.Floor = max(added.Floor, next.floor); !slices.Contains(loadedSites, site) {
			added.ReaderSites = append(added.ReaderSites, site)
		}
	}
	if proposed.Exported != nil {
		added.Floor = proposed.Exported.Floor
	}
	if len(suppliers) > 0 && !proposed.NeedsDonor {
		d.catchUpCount++
		added.RelaySite, added.IsCatchUp = suppliers[d.catchUpCount%len(suppliers)], true
	}
	d.offers = append(d.offers, timedOffer{added, time.Now().Add(offerRetention)})
	return added
}

// listLoadedSites returns the sites that have loaded the start of requested, in the order of their names.
func (d *directory) listLoadedSites(requested tableRange) []string {
	table := d.tables[requested.Table]
	if table == nil || table.layout != requested.Layout {
		return nil
	}
	firstTuple := snapshot.Range{Start: requested.Range.Start, End: requested.Range.Start + 1}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(table.rangesBySite)), func(site string) bool {
		return table.rangesBySite[site].CountCovered(firstTuple) == 0
	})
}
