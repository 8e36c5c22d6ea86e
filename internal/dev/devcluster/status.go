package devcluster

import (
	"context"

	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// Status describes the processes and links of a running cluster.
type Status struct {
	Nodes []NodeStatus `json:"nodes"`
	Links []LinkStatus `json:"links"`
}

// NodeStatus describes one lagproof process.
type NodeStatus struct {
	Name string `json:"name"`
	// PID is zero while the process is not running.
	PID               int    `json:"pid"`
	MonitoringAddress string `json:"monitoring_address"`
}

// LinkStatus describes one direction of the link between two sites.
type LinkStatus struct {
	From      string `json:"from"`
	To        string `json:"to"`
	ByteCount int64  `json:"bytes"`
	faultproxy.Conditions
}

func (c *cluster) getStatus(context.Context, rpc.Empty) (Status, error) {
	var status Status
	for _, node := range c.nodes {
		nodeStatus := NodeStatus{Name: node.config.Name, MonitoringAddress: node.config.MonitoringAddress}
		if child := node.process.Load(); child.IsRunning() {
			nodeStatus.PID = child.PID()
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	for _, from := range Sites {
		for _, to := range Sites {
			if link := c.network[linkKey{from, to}]; from != to {
				status.Links = append(status.Links, LinkStatus{
					From: from, To: to, ByteCount: link.GetByteCount(), Conditions: link.GetConditions(),
				})
			}
		}
	}
	return status, nil
}
