// Package spinlock provides the mutex for short critical sections that every transaction enters.
package spinlock

import "sync"

// attemptCount reads of a held lock take some tens of microseconds, about as long as waking a goroutine.
const attemptCount = 20_000

// Mutex is a sync.Mutex that spins for longer before it blocks. A sync.Mutex wakes its waiters one at a
// time, so once most workers wait for it, that latency limits the rate. See journal/measurements/gateway-throughput.md.
type Mutex struct{ sync.Mutex }

// Lock locks m.
func (m *Mutex) Lock() {
	for range attemptCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
