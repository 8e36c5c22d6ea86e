package apply_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestAppliedRowIsInvisibleUntilTheSynchronousStandbyHasIt(t *testing.T) {
	t.Parallel()
	replica := pgtest.Start(t)
	pgtest.Exec(t, replica.DSN(), "CREATE TABLE item (id int)")
	standby := replica.StartStandby(t)
	connection, err := apply.Connect(t.Context(), postgres.Database{DSN: replica.DSN()}, "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	result := make(chan error, 1)
	standby.RunWhileStopped(t, func() {
		go func() {
			_, err := connection.Exec(t.Context(), "INSERT INTO public.item VALUES (1)")
			result <- err
		}()
		require.Eventually(t, func() bool {
			return len(result) > 0 || pgtest.QueryValue[bool](t, replica.DSN(),
				"SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		}, time.Minute, 10*time.Millisecond)
		require.Zero(t, pgtest.QueryValue[int](t, replica.DSN(), "SELECT count(*) FROM item"))
	})
	require.NoError(t, <-result)
	replica.FailOver(t, standby)
	require.Equal(t, 1, pgtest.QueryValue[int](t, standby.DSN(), "SELECT count(*) FROM item"))
}
