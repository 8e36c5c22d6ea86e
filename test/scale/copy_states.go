package main

import (
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
)

// copyState is what the monitor records of one copy, whenever any of it changes.
type copyState struct {
	// Phase is the step of the initial copy, or else the state.
	Phase string `json:"phase"`
	// Percent is the progress of the initial copy or scrub, rounded down to a multiple of 10.
	Percent    int64  `json:"percent,omitempty"`
	Bottleneck string `json:"bottleneck,omitempty"`
}

type copySample struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	copyState
}

func newCopyState(current status.Copy) copyState {
	state, progress := copyState{Phase: string(current.State)}, current.ScrubProgress
	if current.CopyProgress != nil {
		state.Phase, progress = current.CopyProgress.Step, current.CopyProgress
	}
	if progress != nil {
		state.Percent = progress.GetPercent() / 10 * 10
	}
	if found := current.Bottleneck; found != nil {
		state.Bottleneck = string(found.Stage) + ":" + string(found.Cause)
	}
	return state
}

// recordCopyStates appends the copies whose state differs from their entry in latestStates, and updates it.
func (p *plan) recordCopyStates(cluster *status.Cluster, latestStates map[string]copyState) error {
	for _, shard := range cluster.Shards {
		for _, current := range shard.Copies {
			state := newCopyState(current)
			if state == latestStates[current.Node] {
				continue
			}
			latestStates[current.Node] = state
			if err := p.appendRecord(copyFileName, copySample{time.Now(), current.Node, state}); err != nil {
				return err
			}
		}
	}
	return nil
}
