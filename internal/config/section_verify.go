package config

import "time"

// Verify configures checkpoints and verdicts.
type Verify struct {
	// CheckpointInterval is the time between two periodic checkpoints.
	CheckpointInterval time.Duration `yaml:"checkpoint_interval" validate:"positive"`
	// MaxCheckpointAge is how long the primary keeps a checkpoint for a copy that passes none.
	MaxCheckpointAge time.Duration `yaml:"max_checkpoint_age" validate:"positive"`
	// HistoryRetention is how long the verdict of each checkpoint stays available to reports.
	HistoryRetention time.Duration `yaml:"history_retention" validate:"positive"`
}

func newDefaultVerify() Verify {
	return Verify{CheckpointInterval: time.Second, MaxCheckpointAge: time.Hour, HistoryRetention: 72 * time.Hour}
}
