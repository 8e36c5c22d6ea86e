package upstream

import (
	"context"
	"slices"
)

// PrimaryServer is a gateway's current observation of a copy's primary, for other gateways.
type PrimaryServer struct {
	// Address is the host as the copy's connection string names it.
	Address  string `json:"address"`
	SystemID int64  `json:"system_id"`
	Timeline int32  `json:"timeline"`
}

// GetPrimaryServer returns the zero value unless the monitored server answers now, so that no gateway learns of a
// promoted server that has been abandoned.
func (c *Copy) GetPrimaryServer(ctx context.Context) PrimaryServer {
	if c.monitoredRun.Load() == nil || c.Check(ctx) != nil {
		return PrimaryServer{}
	}
	run := c.monitoredRun.Load()
	return PrimaryServer{Address: run.host.address, SystemID: run.systemID, Timeline: run.timeline}
}

// HasUnreachableHost reports whether the latest probe of another host than the monitored one has failed.
func (c *Copy) HasUnreachableHost() bool {
	monitored := c.monitoredRun.Load()
	return monitored != nil && slices.ContainsFunc(c.hosts, func(other *host) bool {
		return other != monitored.host && other.isUnreachable.Load()
	})
}

// IsKnownAsynchronous reports whether the latest lease, of any age, found no synchronous standby.
func (c *Copy) IsKnownAsynchronous() bool {
	poll := c.flushes.lease.Load()
	return poll != nil && !poll.hasStandby
}

// RecordPrimaryServer leaves the monitored server if reported has superseded it.
func (c *Copy) RecordPrimaryServer(reported PrimaryServer) {
	monitored := c.monitoredRun.Load()
	for _, other := range c.hosts {
		run := serverRun{host: other, systemID: reported.SystemID, timeline: reported.Timeline}
		if other.address == reported.Address && monitored != nil && run.supersedes(*monitored) {
			c.recordOtherHost(run, *monitored)
		}
	}
}
