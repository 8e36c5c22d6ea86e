package postgres_test

import (
	"net"
	"sync/atomic"
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestOnlyTheFirstConnectionWaitsForAnUnresponsiveHost(t *testing.T) {
	server := pgtest.Start(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	var attemptCount atomic.Int32
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			defer func() { _ = connection.Close() }()
			attemptCount.Add(1)
		}
	}()
	dsn := pgserver.FormatDSN(pgserver.Superuser, server.Config().Password, pgserver.MaintenanceDatabase,
		listener.Addr().String(), server.Address())
	pool, err := postgres.NewPool(postgres.Database{DSN: dsn}, "test", 1)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()

	for range 2 {
		connection, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
		if err != nil {
			t.Fatal(err)
		}
		postgres.Close(connection)
	}
	if err := pool.Ping(t.Context()); err != nil {
		t.Fatal(err)
	}
	if actual := attemptCount.Load(); actual != 1 {
		t.Errorf("expected 1 connection attempt at the unresponsive host, found %d", actual)
	}
}
