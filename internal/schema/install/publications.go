package install

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// publicationSettleDelay lets a restore with --clean drop publication lagproof, which follows the additional ones.
	publicationSettleDelay = 2 * time.Second
	// replaceablePublicationsSQL returns the missing publications if none of them had a table. A running capture does not read
	// a new publication, but only an event trigger would add a table to it.
	replaceablePublicationsSQL = `SELECT CASE WHEN names IS NULL THEN NULL
			WHEN NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('lagproof.capture_ddl'))
				AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')
				AND NOT EXISTS (SELECT FROM lagproof.list_table_states() WHERE is_fenced AND needs_publication) THEN names END
		FROM (` + control.MissingPublicationsSQL + `) AS missing (names)`
)

// ReplaceEmptyPublications creates the additional publications that were dropped where no event trigger refuses that. The
// gateways acknowledge nothing without them.
func (i *Installer) ReplaceEmptyPublications(ctx context.Context, connection *pgx.Conn) error {
	var earlierNames, names []string
	if err := connection.QueryRow(ctx, replaceablePublicationsSQL).Scan(&earlierNames); err != nil || len(earlierNames) == 0 {
		return err
	}
	if err := host.Sleep(ctx, publicationSettleDelay); err != nil || !i.installMutex.TryLock() {
		return err
	}
	defer i.installMutex.Unlock()
	if err := connection.QueryRow(ctx, replaceablePublicationsSQL).Scan(&names); err != nil || !slices.Equal(names, earlierNames) {
		return err
	}
	for _, name := range names {
		if _, err := connection.Exec(ctx, "CREATE PUBLICATION "+name); err != nil {
			return fmt.Errorf("create publication %s: %w", name, err)
		}
		i.environment.Logger.Warn("created a dropped publication again", "publication", name)
	}
	return nil
}
