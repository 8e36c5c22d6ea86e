package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/readiness"
)

// maxListedNodes is the number of nodes that a line names before it only counts them.
const maxListedNodes = 3

// Versions describes the software of one node.
type Versions struct {
	Binary   string `json:"binary"`
	Protocol int    `json:"protocol"`
	Digest   int    `json:"digest"`
	// Schema is the version of schema lagproof in an agent's copy, or 0 if it is not installed or not known.
	Schema int `json:"schema,omitempty"`
}

// GetOwnVersions returns the versions of this executable.
func GetOwnVersions() Versions {
	return Versions{Binary: version.GetBinary(), Protocol: version.Protocol, Digest: version.Digest}
}

// groupNodesByVersions returns the names of the nodes that responded, by their versions other than Schema.
func groupNodesByVersions(nodes []Node) map[Versions][]string {
	groups := map[Versions][]string{}
	for _, node := range nodes {
		if versions := node.Versions; versions.Protocol != 0 {
			versions.Schema = 0
			groups[versions] = append(groups[versions], node.Name)
		}
	}
	return groups
}

func formatNodeNames(names []string) string {
	if len(names) > maxListedNodes {
		return fmt.Sprintf("%s and %d more nodes",
			strings.Join(names[:maxListedNodes-1], ", "), len(names)-maxListedNodes+1)
	}
	return strings.Join(names, ", ")
}

// checkVersions blocks a cutover during an upgrade.
func (s *summarizer) checkVersions(nodes []Node) {
	var names []string
	for _, node := range nodes {
		if node.HasOtherProtocol {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		s.addBlockers(readiness.KindCluster, "", "", fmt.Sprintf(
			"protocol version %d is not used by %s, and nodes of different versions wait for each other; finish the upgrade",
			version.Protocol, formatNodeNames(names)))
	}
}

func (c *Cluster) writeVersions(output io.Writer) {
	groups := groupNodesByVersions(c.Nodes)
	for _, versions := range slices.SortedFunc(maps.Keys(groups), func(a, b Versions) int {
		return slices.Compare(groups[a], groups[b])
	}) {
		fmt.Fprintf(output, "Version:\t%s (protocol %d, digest %d)",
			versions.Binary, versions.Protocol, versions.Digest)
		if len(groups) > 1 {
			fmt.Fprintf(output, " on %s", formatNodeNames(groups[versions]))
		}
		fmt.Fprintln(output)
	}
}
