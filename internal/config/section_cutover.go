package config

import "time"

// Cutover configures the preconditions and limits of a cutover.
type Cutover struct {
	// MaxLag is the replica lag, and the age of the last match, beyond which cutover is refused.
	MaxLag time.Duration `yaml:"max_lag" validate:"positive"`
	// MaxPause is how long an attempt may pause writes before it is aborted. --max-pause overrides it.
	MaxPause time.Duration `yaml:"max_pause" validate:"positive"`
	// DirectWriteWindow is how long a write without an epoch on the source blocks cutover.
	DirectWriteWindow time.Duration `yaml:"direct_write_window" validate:"positive"`
	// AllowDirectWriters permits a cutover although clients write to the source without an epoch.
	// The old primary refuses their later writes. --allow-direct-writers sets it for one command.
	AllowDirectWriters bool `yaml:"allow_direct_writers"`
}

func newDefaultCutover() Cutover {
	return Cutover{MaxLag: 5 * time.Second, MaxPause: 2 * time.Second, DirectWriteWindow: 5 * time.Second}
}
