package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestReadEndpointServesNoPrimaryThatIsBeingRolledForward(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	f := newFixture(t, server, server.CreateDatabase(t), server.DSN())
	withReadTimeout(time.Second)(&f.Config.Gateway)
	agent := f.installFence(targetSite, control.StatePrimary)
	f.UpdateTopology(func(state *topology.State) { state.PrimarySite = targetSite })
	f.startService()
	reader := pgtest.Connect(t, f.getReadDSN(""))
	executeSQL(t, reader, "TABLE item")

	executeSQL(t, agent, "UPDATE lagproof.fence SET mode = 'held'")
	time.Sleep(control.StateMaxAge)
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "may lack logged transactions")
	executeSQL(t, agent, "UPDATE lagproof.fence SET mode = 'open'")
	time.Sleep(control.StateMaxAge)
	executeSQL(t, reader, "TABLE item")
}

func TestPrimaryThatIsFencedBeforeItsConfirmationServesNoClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1), setShortQueueTimeout)
	executeSQL(t, f.installFence(sourceSite, control.StatePrimary), "INSERT INTO lagproof.log_anchor (anchor) VALUES ('{}')")
	client := f.connectClient()
	f.server.Restart(t)
	f.waitForNoServerConnections()
	waitUntil(t, func() bool { // The gateway has then seen the open fence of the backup.
		return pgtest.QueryValue[bool](t, f.server.DSN(), `SELECT EXISTS (SELECT FROM pg_stat_activity
			WHERE state = 'idle' AND query LIKE '%lagproof.wait_for_epoch%' AND pid <> pg_backend_pid())`)
	})
	pgtest.Exec(t, f.server.DSN(), "UPDATE lagproof.fence SET mode = 'held'")
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "TABLE item"))
	pgtest.Exec(t, f.server.DSN(), "SELECT lagproof.confirm_start(); UPDATE lagproof.fence SET mode = 'open'")
	executeSQL(t, client, "TABLE item")
}

func TestUnconfirmedPrimaryWithAClosedFenceServesNoClient(t *testing.T) {
	f := startFixture(t, withPoolSize(1), setShortQueueTimeout)
	executeSQL(t, f.installFence(sourceSite, control.StatePrimary), "INSERT INTO lagproof.log_anchor (anchor) VALUES ('{}')")
	client := f.connectClient()
	pgtest.Exec(t, f.server.DSN(), "UPDATE lagproof.fence SET mode = 'closed'")
	f.server.Restart(t)
	f.waitForNoServerConnections()
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "TABLE item"))
	pgtest.Exec(t, f.server.DSN(), "UPDATE lagproof.fence SET mode = 'open'")
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(client, "TABLE item"))
	pgtest.Exec(t, f.server.DSN(), "SELECT lagproof.confirm_start()")
	executeSQL(t, client, "TABLE item")
}
