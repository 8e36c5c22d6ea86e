package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeepaliveParametersAreNotSentToTheServer(t *testing.T) {
	t.Parallel()
	config, err := ParseConfig(
		Database{DSN: "postgres://app@host/db?keepalives=1&keepalives_idle=30&work_mem=8MB"}, "test",
	)
	require.NoError(t, err)
	require.NotContains(t, config.RuntimeParams, "keepalives")
	require.NotContains(t, config.RuntimeParams, "keepalives_idle")
	require.Contains(t, config.RuntimeParams, "work_mem")
}

func TestSSLPasswordIsRefusedWithoutItsValue(t *testing.T) {
	t.Parallel()
	for _, dsn := range []string{
		"postgres://host/db?sslmode=require&sslpassword=secret", "sslpassword = secret host=host",
	} {
		_, err := ParseConfig(Database{DSN: dsn}, "test")
		require.ErrorContains(t, err, "connection service file")
		require.NotContains(t, err.Error(), "secret")
	}
}
