package digestindex

import (
	"fmt"

	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// bindDigestVersion returns the secret of version.Digest. Every release, the first included, discards an index
// that was built with another secret.
func bindDigestVersion(secret []byte) []byte {
	if version.Digest == 1 {
		return secret
	}
	return fmt.Appendf(nil, "%s digest version %d", secret, version.Digest)
}

// HasDigestVersion reports whether the digests of the checkpoint have digestVersion.
func (c Checkpoint) HasDigestVersion(digestVersion int) bool {
	return version.Resolve(c.DigestVersion) == version.Resolve(digestVersion)
}

// ConvertForVerifier returns the checkpoint for a verifier whose digests have digestVersion. If its own have another,
// the result has no digests, and a verifier that knows nothing of versions neither compares nor localizes it.
func (c Checkpoint) ConvertForVerifier(digestVersion int) Checkpoint {
	if !c.HasDigestVersion(digestVersion) {
		c.Root, c.SchemaDigest, c.IsComplete, c.IsCatalogStale = hashtree.Sum{}, rowhash.Digest{}, false, true
		c.PendingReason = fmt.Sprintf("its digest version %d cannot be compared with the primary's version %d; upgrade the remaining agents",
			version.Resolve(c.DigestVersion), version.Resolve(digestVersion))
	}
	return c
}
