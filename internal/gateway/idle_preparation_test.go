package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestBatchThatOnlyPreparesDoesNotBlockACutover(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client := f.connectClient()
		frontend := client.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Name: "constant", Query: "SELECT 1"})
		frontend.Send(&pgproto3.Flush{})
		require.NoError(t, frontend.Flush())
		response, err := client.PgConn().ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, &pgproto3.ParseComplete{}, response)
		f.cutOver(targetSite)
		require.Equal(t, "1", executePrepared(t, client, "constant"))
	})
}
