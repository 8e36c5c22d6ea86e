// Package version holds the versions that the nodes of a migration compare with each other.
package version

import (
	"cmp"
	"runtime/debug"
)

const (
	// Protocol is the version of the messages between nodes. A release that adds an endpoint or a field raises it.
	Protocol = 3
	// MinProtocol is the oldest protocol version with which this release exchanges messages.
	MinProtocol = 1
	// Digest is the version of row digests, key hashes and schema digests. Any change of their values raises it. Each
	// agent then rebuilds its index once, and copies with different versions are pending instead of compared.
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

// Resolve returns a stored or received version, in which 0 stands for the first release, which sent none.
func Resolve(received int) int { return cmp.Or(received, 1) }
