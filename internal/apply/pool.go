package apply

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const maxIdleDuration = 5 * time.Second

// NewPool returns a pool of connections like that of Connect. It connects on demand, and soon closes idle connections.
func NewPool(database postgres.Database, component string, maxConnections int) (*pgxpool.Pool, error) {
	config, err := newPoolConfig(database, component, maxConnections)
	if err != nil {
		return nil, err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

func newPoolConfig(database postgres.Database, component string, maxConnections int) (*pgxpool.Config, error) {
	config, err := postgres.ParsePoolConfig(database, component)
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.MaxConnIdleTime = int32(maxConnections), maxIdleDuration
	config.HealthCheckPeriod, config.ConnConfig.AfterConnect = maxIdleDuration, configureWriter
	return config, nil
}

func configureWriter(ctx context.Context, conn *pgconn.PgConn) error {
	// lagproof.query_as_owner reads lagproof.is_writer.
	return conn.Exec(ctx, "SET session_replication_role = replica; SET synchronous_commit = on; SET lagproof.is_writer = on;"+
		dialect.GetVersion(conn).Adapt(useLZ4ImagesSQL)).Close()
}
