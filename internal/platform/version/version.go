// Package version holds the versions that the nodes of a migration compare with each other.
package version

import "runtime/debug"

const (
	// Protocol is the version of the messages between nodes. Nodes of different versions refuse each other's calls. A
	// release that changes an endpoint, a message or Digest raises it.
	Protocol = 6
	// Digest is the version of row digests, key hashes and schema digests. Any change of their values raises it. Each
	// agent then rebuilds its index once.
	Digest = 1
)

// binary is set by the Makefile through the linker.
var binary string

// GetBinary returns the version of this executable.
func GetBinary() string {
	if build, isAvailable := debug.ReadBuildInfo(); binary == "" && isAvailable {
		return build.Main.Version
	}
	return binary
}
