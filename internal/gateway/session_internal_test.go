package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/platform/host"
)

func TestPanicEndsOnlyItsSession(t *testing.T) {
	// A session without an endpoint cannot handle a query.
	client := &session{service: &Service{env: &host.Environment{Logger: slog.New(slog.DiscardHandler)}}}
	client.ctx, client.terminate = context.WithCancelCause(t.Context())
	client.reader.Reset(bytes.NewReader(protocol.FormatQuery("SELECT 1")), client.inputBuffer[:], wire.Limits{
		BufferSize: clientBufferSize, MaxBufferedSize: clientBufferSize,
	})
	require.NoError(t, client.reader.Fill())
	require.ErrorContains(t, client.HandleInput(), "internal error")
	require.ErrorContains(t, context.Cause(client.ctx), "internal error")
	require.True(t, client.mutex.TryLock())
}
