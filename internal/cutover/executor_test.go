package cutover

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/cutover/protocol"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPreparationEndsAtTheTimeoutOfTheCommand(t *testing.T) {
	t.Parallel()
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "source"}).Environments["source-0"]
	prepareEndpoint.Handle(environment.Server, func(ctx context.Context, _ attemptRequest) (rpc.Empty, error) {
		<-ctx.Done()
		return rpc.Empty{}, ctx.Err()
	})
	attempt := newExecutor(environment, nil, topology.State{PrimarySite: "source"},
		attemptRequest{Cutover: topology.Cutover{TargetSite: "source"}, StartTimeout: time.Millisecond})
	require.ErrorIs(t, attempt.executeCommand(t.Context(), protocol.Command{Action: protocol.ActionPrepare}, nil), errStartTimeout)
}
