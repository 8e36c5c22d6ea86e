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
	// The hooks hold the clients of a pooler, point it at the new primary, and release them. Each is a program and its
	// arguments, or empty.
	PauseHook  []string `yaml:"pause_hook,omitempty"`
	SwitchHook []string `yaml:"switch_hook,omitempty"`
	ResumeHook []string `yaml:"resume_hook,omitempty"`
	// HookTimeout is how long one run of a hook may take.
	HookTimeout time.Duration `yaml:"hook_timeout" validate:"positive"`
}

// HasHooks reports whether any hook is configured.
func (c Cutover) HasHooks() bool { return len(c.PauseHook)+len(c.SwitchHook)+len(c.ResumeHook) > 0 }

func newDefaultCutover() Cutover {
	return Cutover{
		MaxLag: 5 * time.Second, MaxPause: 2 * time.Second, DirectWriteWindow: 5 * time.Second, HookTimeout: 10 * time.Second,
	}
}
