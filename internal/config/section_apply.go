package config

import "time"

// Apply configures the appliers.
type Apply struct {
	// BatchSize is the number of row changes at which a batch accepts no further transaction.
	BatchSize int `yaml:"batch_size" validate:"positive"`
	// BatchBytes is the size of row data at which a batch accepts no further transaction.
	BatchBytes ByteSize `yaml:"batch_bytes" validate:"positive"`
	// Connections is the number of batches that one applier writes concurrently. They commit in log order.
	Connections int `yaml:"connections" validate:"positive"`
	// MaxLockWait is how long a schema change waits for the readers of a replica, or a reader's snapshot may overload the
	// applier, before their transactions are ended.
	MaxLockWait time.Duration `yaml:"max_lock_wait" validate:"positive"`
}

// GetRequiredConnections returns the part of Connections that an applier opens however few the server has free.
func (a Apply) GetRequiredConnections() int {
	const maxRequiredCount = 8
	return min(a.Connections, maxRequiredCount)
}

func newDefaultApply() Apply {
	return Apply{BatchSize: 10000, BatchBytes: 16 << 20, Connections: 16, MaxLockWait: 30 * time.Second}
}
