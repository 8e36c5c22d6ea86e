package gateway_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestIdleListenerKeepsItsNotificationsThroughAnImmediateRollback(t *testing.T) {
	f := startFixture(t)
	listener := f.connectClient()
	executeSQL(t, listener, "LISTEN scans")
	sites := []string{targetSite, sourceSite, targetSite, sourceSite}
	for _, site := range sites {
		f.cutOver(site)
		pgtest.Exec(t, f.getCopyDSN(site), "SELECT pg_notify('scans', $1)", site)
	}
	for _, site := range sites {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		notification, err := listener.WaitForNotification(ctx)
		cancel()
		require.NoError(t, err)
		require.Equal(t, site, notification.Payload)
	}
}
