package topology

import (
	"cmp"
	"fmt"
)

// PendingHooks records that the pause hook of Attempt may have run, and the resume hook has not yet succeeded.
type PendingHooks struct {
	Attempt uint64 `json:"attempt"`
	// PausedSite was the primary at the pause.
	PausedSite string `json:"paused_site"`
	// Node is responsible for the remaining hooks, and Failure is the latest error of one.
	Node    string `json:"node"`
	Failure string `json:"failure,omitempty"`
	// MayHaveOrphan is set if a node stopped without recording the end of its hook, which may still be running.
	MayHaveOrphan bool `json:"may_have_orphan,omitempty"`
	// StaleSwitchCount is the number of switches that ended after their site had stopped being the primary.
	StaleSwitchCount int `json:"stale_switch_count,omitempty"`
}

// IsSet is false for the zero value.
func (p PendingHooks) IsSet() bool { return p.Attempt > 0 }

// Check returns an error if p IsSet.
func (p PendingHooks) Check() error {
	if !p.IsSet() {
		return nil
	}
	return fmt.Errorf("the pooler's clients may be paused since attempt %d, and the coordinator nodes repeat the hooks: %s",
		p.Attempt, cmp.Or(p.Failure, "node "+p.Node+" is running them"))
}
