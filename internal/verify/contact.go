package verify

import (
	"sync"
	"time"
)

// maxContactInterval is the longest time between two calls that counts as a slow link, not as an outage.
const maxContactInterval = 90 * time.Second

// contactTracker tells whether sequential calls, each of which takes a round trip, keep arriving.
type contactTracker struct {
	mutex    sync.Mutex
	lastCall time.Time
	// interval is the time between the last two calls, or 0 after an outage.
	interval time.Duration
}

func (c *contactTracker) recordCall(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interval, c.lastCall = now.Sub(c.lastCall), now
	if c.interval > maxContactInterval {
		c.interval = 0
	}
}

func (c *contactTracker) isConnected(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.lastCall) < c.interval+checkpointGracePeriod
}
