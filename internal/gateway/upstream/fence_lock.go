package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LockFence opens another connection to the server of c, whose transaction counts as a writer of epoch. The fence
// cannot close until the caller closes that connection.
func (c *Connection) LockFence(ctx context.Context, epoch uint64) (*pgx.Conn, error) {
	connection, err := pgx.ConnectConfig(ctx, c.run.host.config)
	if err != nil {
		return nil, err
	}
	_, err = connection.Exec(ctx, fmt.Sprintf(`SET lagproof.agent = off;
		SET lagproof.epoch = %d; BEGIN; SELECT lagproof.check_fence()`, epoch))
	if err != nil {
		postgres.Close(connection)
		return nil, err
	}
	return connection, nil
}
