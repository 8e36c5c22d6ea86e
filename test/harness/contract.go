package harness

import "slices"

// The types of this file restate the documented JSON output instead of importing the product's types, so that
// a renamed field fails a test.

// Status is the output of `status --json`.
type Status struct {
	PrimarySite    string        `json:"primary_site"`
	IsCutoverReady bool          `json:"cutover_ready"`
	Blockers       []string      `json:"blockers"`
	Shards         []ShardStatus `json:"shards"`
	Nodes          []NodeStatus  `json:"nodes"`
}

// NodeStatus is one node of Status.
type NodeStatus struct {
	Name     string `json:"name"`
	Versions struct {
		Protocol int `json:"protocol"`
		Digest   int `json:"digest"`
		Schema   int `json:"schema"`
	} `json:"versions"`
}

// GetNode returns the node called name, or the zero value.
func (s Status) GetNode(name string) NodeStatus {
	if index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Name == name }); index >= 0 {
		return s.Nodes[index]
	}
	return NodeStatus{}
}

// ShardStatus is one shard of Status.
type ShardStatus struct {
	Name             string       `json:"name"`
	Epoch            int64        `json:"epoch"`
	Position         int64        `json:"position"`
	VerifiedPosition int64        `json:"verified_position"`
	Copies           []CopyStatus `json:"copies"`
}

// CopyStatus is one copy of ShardStatus.
type CopyStatus struct {
	Site         string `json:"site"`
	State        string `json:"state"`
	Position     int64  `json:"position"`
	CopyProgress struct {
		Step           string `json:"step"`
		CompletedBytes int64  `json:"completed_bytes"`
	} `json:"copy_progress"`
}

// GetCopy returns the copy at site, or the zero value.
func (s ShardStatus) GetCopy(site string) CopyStatus {
	for _, status := range s.Copies {
		if status.Site == site {
			return status
		}
	}
	return CopyStatus{}
}

// Verification is the output of `verify --json`.
type Verification struct {
	Verdict string `json:"verdict"`
	Shards  []struct {
		Name     string `json:"name"`
		Position int64  `json:"position"`
		Verdict  string `json:"verdict"`
	} `json:"shards"`
}

// MismatchList is the output of `mismatches --json`.
type MismatchList struct {
	Mismatches []Mismatch `json:"mismatches"`
}

// Mismatch is one entry of MismatchList.
type Mismatch struct {
	Shard            string            `json:"shard"`
	Site             string            `json:"site"`
	Position         int64             `json:"position"`
	Table            string            `json:"table"`
	Key              map[string]string `json:"key"`
	Kind             string            `json:"kind"`
	Columns          []string          `json:"columns"`
	Resolution       string            `json:"resolution"`
	IsRepaired       bool              `json:"repaired"`
	RepairedPosition int64             `json:"repaired_position"`
}
