package digestindex

import (
	"fmt"

	"lagproof.dev/lagproof/internal/platform/version"
)

// bindDigestVersion returns the secret of version.Digest. Every release, the first included, discards an index
// that was built with another secret.
func bindDigestVersion(secret []byte) []byte {
	if version.Digest == 1 {
		return secret
	}
	return fmt.Appendf(nil, "%s digest version %d", secret, version.Digest)
}
