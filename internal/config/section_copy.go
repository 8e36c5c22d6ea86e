package config

import "time"

// Copy configures the initial copy.
type Copy struct {
	// Workers is the number of chunks that each copy writes concurrently.
	Workers int `yaml:"workers" validate:"positive"`
	// ChunkSize limits the expected size of the rows that are read in one snapshot.
	ChunkSize ByteSize `yaml:"chunk_size" validate:"positive"`
	// RoundDuration limits how long a copy continues to load chunks while DDL waits to be replayed.
	RoundDuration time.Duration `yaml:"round_duration" validate:"positive"`
	// Rate limits the uncompressed bytes per second that each copy loads. Zero is unlimited.
	Rate ByteSize `yaml:"rate"`
	// ReadsStandbys lets the standbys in the connection string of the primary serve chunks.
	ReadsStandbys bool `yaml:"read_standbys"`
}

func newDefaultCopy() Copy {
	return Copy{Workers: 8, ChunkSize: 32 << 20, RoundDuration: time.Minute, ReadsStandbys: true}
}
