package config

import (
	"cmp"
	"time"
)

// Values of Log.OnDivergedPrimary.
const (
	DivergedPrimaryFence  = "fence"
	DivergedPrimaryResync = "resync"
)

// minAutomaticLogSize keeps another program that fills the disk from making a log store delete what a copy needs.
const minAutomaticLogSize = 64 << 30

// Log configures the log stores.
type Log struct {
	// MaxSize is the retention cap of each log store. A copy that falls further behind must resync. With zero,
	// the cap follows the disk's free space; see GetSizeLimit.
	MaxSize ByteSize `yaml:"max_size"`
	// ReplicaSize is how much of the log each replica's agent keeps, from which the others catch up in a promotion.
	ReplicaSize ByteSize `yaml:"replica_size" validate:"positive"`
	// MissingStoreTimeout is how long a copy waits for an unreachable log store, which may hold the
	// only copy of its next changes, before it resyncs.
	MissingStoreTimeout time.Duration `yaml:"missing_store_timeout" validate:"positive"`
	// OnDivergedPrimary applies to a primary that lost acknowledged transactions and cannot be rolled
	// forward. With fence it refuses writes until the operator decides; with resync the replicas follow it.
	OnDivergedPrimary string `yaml:"on_diverged_primary" validate:"oneof=fence resync"`
}

// GetMinSizeLimit returns the retention cap that holds whatever the disk's size.
func (l Log) GetMinSizeLimit() ByteSize { return cmp.Or(l.MaxSize, minAutomaticLogSize) }

// GetSizeLimit returns the retention cap of a log of logSize bytes, on a disk that has freeSize bytes left. The automatic
// cap leaves half of their sum to the digest index, open transactions and other programs.
func (l Log) GetSizeLimit(logSize, freeSize int64) int64 {
	return cmp.Or(int64(l.MaxSize), max(minAutomaticLogSize, (logSize+freeSize)/2))
}

func newDefaultLog() Log {
	return Log{
		ReplicaSize: 256 << 20, MissingStoreTimeout: 5 * time.Minute,
		OnDivergedPrimary: DivergedPrimaryFence,
	}
}
