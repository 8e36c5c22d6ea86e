package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/topology"
)

func TestPromotionEndsAWaitForTheStandbyOfTheLostSite(t *testing.T) {
	// This is below the 30 s after which the wait would end by itself.
	const endTimeout = 25 * time.Second
	f, standby := startFixtureWithStandby(t)
	client, observer := f.connectClient(), pgtest.Connect(t, f.server.DSN())
	standby.RunWhileStopped(t, func() {
		executeSQL(t, observer, "CHECKPOINT")
		result := startSQL(client, "SELECT 'unconfirmed'")
		waitUntil(t, func() bool {
			return queryValue[bool](t, observer,
				"SELECT count(*) > 0 FROM pg_stat_activity WHERE state = 'idle' AND query = $1", "SELECT 'unconfirmed'")
		})
		// The gateway must have read the response, or the session would end with 08006 for its closed connection.
		time.Sleep(time.Second)
		f.UpdateTopology(func(state *topology.State) {
			state.PrimarySite, state.Epoch, state.LostSites = targetSite, state.Epoch+1, []string{sourceSite}
		})
		select {
		case err := <-result:
			require.Contains(t, []string{pgerrcode.TransactionResolutionUnknown, pgerrcode.ConnectionFailure}, postgres.GetSQLState(err))
		case <-time.After(endTimeout):
			t.Error("the session still waits for the standby of the lost site")
		}
	})
}
