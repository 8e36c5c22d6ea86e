package backfill

import (
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// A transfer from another site is overdue after overdueFactor times the target latency, and slowRelayFactor times the
	// duration of a read from the donor.
	overdueFactor, slowRelayFactor     = 4, 4
	minAvoidDuration, maxAvoidDuration = 10 * time.Second, 5 * time.Minute
)

// relayPolicy decides which relays of other sites a target avoids. It then reads their chunks from the donor too, which
// adds to the primary's traffic. So a relay is avoided only on evidence that it, and not the target's own link or the
// primary's, is the cause of a delay or a failure.
type relayPolicy struct {
	relays map[string]*relayRecord
	// directDuration and directBytes describe the latest chunk that the target has read from the donor.
	directDuration time.Duration
	directBytes    int64
}

// relayRecord describes a relay since its last complete transfer.
type relayRecord struct {
	failureTime, avoidEnd time.Time
	avoidBackoff          host.Backoff
}

func newRelayPolicy() relayPolicy {
	return relayPolicy{relays: map[string]*relayRecord{}}
}

func (p *relayPolicy) getRecord(site string) *relayRecord {
	if p.relays[site] == nil {
		p.relays[site] = &relayRecord{avoidBackoff: host.Backoff{Min: minAvoidDuration, Max: maxAvoidDuration}}
	}
	return p.relays[site]
}

func (p *relayPolicy) isAvoided(site string) bool {
	return p.relays[site] != nil && time.Now().Before(p.relays[site].avoidEnd)
}

func (p *relayPolicy) listAvoidedSites() (sites []string) {
	for site := range p.relays {
		if p.isAvoided(site) {
			sites = append(sites, site)
		}
	}
	return sites
}

func (p *relayPolicy) avoidRelay(site string) {
	if record := p.getRecord(site); !p.isAvoided(site) {
		record.avoidEnd = time.Now().Add(record.avoidBackoff.Advance())
	}
}

func (p *relayPolicy) recordSuccess(site string) {
	if !p.isAvoided(site) {
		delete(p.relays, site)
	}
}

// recordFailure avoids the relay of site if the directory made the offer, and so was reachable, after an earlier failure.
func (p *relayPolicy) recordFailure(site string, offerTime time.Time) {
	record := p.getRecord(site)
	if !record.failureTime.IsZero() && offerTime.After(record.failureTime) {
		p.avoidRelay(site)
	}
	record.failureTime = time.Now()
}

// getTimeout returns the duration after which a transfer of byteCount from another site is overdue. directAge is that of
// the oldest running read from the donor.
func (p *relayPolicy) getTimeout(byteCount int64, targetLatency, directAge time.Duration) time.Duration {
	scale := max(float64(byteCount)/float64(max(p.directBytes, minChunkSize)), 1)
	return max(overdueFactor*targetLatency, slowRelayFactor*max(time.Duration(scale*float64(p.directDuration)), directAge))
}
