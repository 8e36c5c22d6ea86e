package logstore

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/test/logtest"
)

// testCluster runs log stores that can be stopped and started again on the same disk and address.
type testCluster struct {
	*logtest.Cluster
	stores      map[string]*testStore
	staleMirror staleMirrorDetector
}

func newTestCluster(t testing.TB, sites ...hosttest.Site) *testCluster {
	return &testCluster{Cluster: logtest.NewCluster(t, sites...), stores: map[string]*testStore{}}
}

type testStore struct {
	*Service
	stop func()
}

// startMirroredSite starts site a with firstStore as its leader and secondStore in sync.
func startMirroredSite(t testing.TB, dsn string) *testCluster {
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: dsn, HasMirror: true})
	cluster.startLeaderAndMirror()
	return cluster
}

func (c *testCluster) startLeaderAndMirror() {
	c.startStore(logtest.FirstStore)
	c.GetHead()
	c.startStore(logtest.SecondStore)
	c.waitForMirror(logtest.FirstStore)
}

func (c *testCluster) startStore(name string) {
	node, _ := c.Config.FindNode(name)
	handler := slog.NewMultiHandler(c.Environments[name].Logger.Handler(), slog.NewTextHandler(&c.staleMirror, nil))
	env, err := host.NewEnvironment(c.Config, node, slog.New(handler))
	require.NoError(c.T, err)
	env.Topology = c.Topology
	service, err := New(env, rollforward.New(env))
	require.NoError(c.T, err)
	c.stores[name] = &testStore{Service: service, stop: c.ServeNode(env, service.Run)}
}

func (c *testCluster) waitForMirror(leaderName string) {
	c.T.Helper()
	c.WaitUntil("the mirror is in sync", func() bool { return c.stores[leaderName].getState().isMirrorInSync })
}

// waitForConfirmation waits until the slot can no longer repeat anything before the leader's head.
func (c *testCluster) waitForConfirmation(leaderName string) {
	c.T.Helper()
	store := c.stores[leaderName]
	c.WaitUntil("the slot is confirmed", func() bool {
		return pgtest.QueryValue[bool](c.T, c.GetPrimaryDSN(),
			"SELECT confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name = $2",
			store.getState().head.Cursor.CommitLSN.String(), store.slotName)
	})
}

// staleMirrorDetector receives the log output of the stores.
type staleMirrorDetector struct{ isLogged atomic.Bool }

func (d *staleMirrorDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("the log mirror is stale")) {
		d.isLogged.Store(true)
	}
	return len(line), nil
}
