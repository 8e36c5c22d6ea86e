package config

import "time"

// Values of Log.OnDivergedPrimary.
const (
	DivergedPrimaryFence  = "fence"
	DivergedPrimaryResync = "resync"
)

// Log configures the log stores.
type Log struct {
	// MaxSize is the retention cap of each log store. A copy that falls further behind must resync.
	MaxSize ByteSize `yaml:"max_size" validate:"positive"`
	// ReplicaSize is how much of the log each replica's agent keeps, from which the others catch up in a promotion.
	ReplicaSize ByteSize `yaml:"replica_size" validate:"positive"`
	// MissingStoreTimeout is how long a copy waits for an unreachable log store, which may hold the
	// only copy of its next changes, before it resyncs.
	MissingStoreTimeout time.Duration `yaml:"missing_store_timeout" validate:"positive"`
	// OnDivergedPrimary applies to a primary that lost acknowledged transactions and cannot be rolled
	// forward. With fence it refuses writes until the operator decides; with resync the replicas follow it.
	OnDivergedPrimary string `yaml:"on_diverged_primary" validate:"oneof=fence resync"`
}

func newDefaultLog() Log {
	return Log{
		MaxSize: 64 << 30, ReplicaSize: 256 << 20, MissingStoreTimeout: 5 * time.Minute,
		OnDivergedPrimary: DivergedPrimaryFence,
	}
}
