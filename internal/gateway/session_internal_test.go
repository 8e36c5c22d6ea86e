package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/platform/host"
)

func TestPanicEndsOnlyItsSession(t *testing.T) {
	// A session without an endpoint cannot handle a query.
	client := &session{service: &Service{env: &host.Environment{Logger: slog.New(slog.DiscardHandler)}}}
	client.ctx, client.terminate = context.WithCancelCause(t.Context())
	client.reader.Reset(bytes.NewReader(formatQuery("SELECT 1")), client.inputBuffer[:], wire.Limits{
		BufferSize: clientBufferSize, MaxBufferedSize: clientBufferSize,
	})
	require.NoError(t, client.reader.Fill())
	require.ErrorContains(t, client.HandleInput(), "internal error")
	require.ErrorContains(t, context.Cause(client.ctx), "internal error")
	require.True(t, client.mutex.TryLock())
}

func TestIgnoredCopyMessagesTakeNoMemory(t *testing.T) {
	var queue requestQueue
	queue.addRequest(request{messageType: wire.Parse})
	for range 100 {
		queue.addRequest(request{messageType: wire.CopyDone})
	}
	require.Len(t, queue.entries, 1)
}

func TestSummariesFollowTheServersStatements(t *testing.T) {
	table := statementTable{confirmed: map[string]*statement{}, summaries: map[string]*sqlscan.Summary{}}
	parse := func(name string, result outcome) *sqlscan.Summary {
		created := &statement{summary: &sqlscan.Summary{Flags: sqlscan.AssignsSetting}}
		table.setSummary(name, created.summary)
		table.finishParse(name, created, result)
		return created.summary
	}
	first := parse("first", outcomeSucceeded)
	parse("first", outcomeFailed)
	require.Same(t, first, table.summaries["first"])
	parse("second", outcomeSucceeded)
	parse("third", outcomeSkipped)
	table.trackCommand([]byte("DEALLOCATE\x00"), &request{deallocatedNames: &[]string{"second"}})
	require.Len(t, table.summaries, 1)
	table.trackCommand([]byte("DISCARD ALL\x00"), &request{})
	require.Empty(t, table.summaries)
}
