package rollforward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
)

func TestRolesComeFromAStoreUnlessAReplicaHasLaterOnes(t *testing.T) {
	t.Parallel()
	buildAnswers := func(version int64, hasPasswords bool) []rpc.Result[access.Received] {
		var received access.Received
		received.Record.Epoch, received.Record.Version, received.Local.HasPasswords = 1, version, hasPasswords
		return []rpc.Result[access.Received]{{Response: received}}
	}
	require.True(t, selectLatestAccess(1, buildAnswers(5, true), buildAnswers(5, false)).Local.HasPasswords)
	require.EqualValues(t, 6, selectLatestAccess(1, buildAnswers(5, true), buildAnswers(6, false)).Record.Version)
}
