package capture

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	oversizedSearchTimeout = 10 * time.Second
	// oversizedSearchInterval keeps the retries of a failing stream from scanning the tables continuously.
	oversizedSearchInterval = 5 * time.Minute
)

// oversizedDescriptions maps a slot's name to the result of the last search, for oversizedSearchInterval.
var oversizedDescriptions sync.Map

// isOversizedRowError reports whether the walsender failed to allocate more than 1 GiB for a value or a message.
func isOversizedRowError(message pgproto3.BackendMessage) bool {
	response, isError := message.(*pgproto3.ErrorResponse)
	return isError && catalog.IsSizeError(pgconn.ErrorResponseToPgError(response))
}

// explainOversizedRow adds the table, which the server's error omits, and the remedy to cause.
func (s *Stream) explainOversizedRow(ctx context.Context, cause error) error {
	slot := s.options.Slot
	description, isCached := oversizedDescriptions.Load(slot)
	if !isCached {
		description = "a row probably exceeds the size of 1 GiB that PostgreSQL can send; " +
			"lagproof check searches for it"
		rows, err := findOversizedRows(ctx, s.options.Database)
		if len(rows) > 0 {
			description = fmt.Sprintf("table %s %s", rows[0].Table, rows[0].DescribeProblem())
		}
		if err == nil {
			oversizedDescriptions.Store(slot, description)
			time.AfterFunc(oversizedSearchInterval, func() { oversizedDescriptions.Delete(slot) })
		}
	}
	return fmt.Errorf("%w; %s. %s Then run SELECT pg_drop_replication_slot('%s') to resync",
		cause, description, catalog.OversizedRowRemedy, slot)
}

func findOversizedRows(ctx context.Context, database postgres.Database) (rows []catalog.OversizedRow, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*oversizedSearchTimeout)
	defer cancel()
	conn, err := postgres.Connect(ctx, database, component)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(transaction pgx.Tx) error {
		names, _ := transaction.Query(ctx, "SELECT qualified_name FROM lagproof.excluded_table")
		exclusions, err := pgx.CollectRows(names, pgx.RowTo[string])
		if err == nil {
			rows, _, err = catalog.FindOversizedRows(ctx, transaction, exclusions, catalog.MaxRowTextSize,
				oversizedSearchTimeout)
		}
		return err
	})
	return rows, err
}
