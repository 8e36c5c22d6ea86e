package pgtest_test

import (
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestCrashKeepsCommitsAndOldDiskLosesThem(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	dsn := server.CreateDatabase(t)
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int); INSERT INTO item VALUES (1)")
	restoreDisk := server.SaveDisk(t)
	pgtest.Exec(t, dsn, "INSERT INTO item VALUES ($1)", 2)
	server.Crash(t)
	require.Equal(t, 2, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM item"))
	restoreDisk()
	require.Equal(t, 1, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM item"))

	_, err := pgx.Connect(t.Context(), server.GetRoleDSN("postgres", "incorrect"))
	require.ErrorContains(t, err, "password authentication failed")
}

func TestFailoverDSNFollowsPromotion(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			t.Parallel()
			primary := pgtest.Start(t, pgtest.WithVersion(version))
			standby := primary.StartStandby(t)
			dsn := primary.GetFailoverDSN(standby)
			pgtest.Exec(t, dsn, "CREATE TABLE item (id int); INSERT INTO item VALUES (1)")
			primary.FailOver(t, standby)
			pgtest.Exec(t, dsn, "INSERT INTO item VALUES (2)")
			require.Equal(t, 2, pgtest.QueryValue[int](t, standby.DSN(), "SELECT count(*) FROM item"))
		})
	}
}
