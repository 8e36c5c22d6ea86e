package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// InstallEncodingTriggers completes the tables that an earlier release has fenced. The upgrade of schema lagproof
// cannot, because it locks none of the application's tables.
func (i *Installer) InstallEncodingTriggers(ctx context.Context, connection *pgx.Conn) error {
	if catalog.IsLosslessEncoding(siteencoding.GetServerEncoding(connection)) {
		return nil
	}
	rows, _ := connection.Query(ctx, `
		SELECT nspname, relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relkind = 'r' AND pg_class.oid IN (
			SELECT tgrelid FROM pg_trigger WHERE tgname = $1
			EXCEPT SELECT tgrelid FROM pg_trigger WHERE tgname = $2 AND tgenabled = 'A')`,
		fence.TriggerName, fence.EncodingTriggerName)
	options := i.environment.Config.Schema
	steps, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (tablelock.Step, error) {
		var table change.TableName
		err := row.Scan(&table.Schema, &table.Table)
		statement := "SELECT lagproof.reconcile_encoding_trigger(" + postgres.QuoteLiteral(table.SQL()) + ");"
		return tablelock.NewStep(table, tablelock.ShareRowExclusive, statement, options), err
	})
	if err != nil {
		return fmt.Errorf("list the tables without trigger %s: %w", fence.EncodingTriggerName, err)
	}
	return tablelock.RunSteps(ctx, connection, steps, options)
}
