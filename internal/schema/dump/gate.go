package dump

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// maxUngatedDumpCount is the number of dumps that DDL may invalidate before it has to wait for one.
const maxUngatedDumpCount = 3

const (
	// createDumpGateSQL makes a statement that could invalidate a dump wait for lockDumpGateSQL. A transaction with an
	// ID does not wait, because it can hold a lock that pg_dump or the application needs. Nor does a statement on a
	// table, which can be temporary and otherwise waits for pg_dump's own lock.
	createDumpGateSQL = `
CREATE OR REPLACE FUNCTION lagproof.wait_for_dump()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF tg_tag ~ '^(ALTER|DROP) (?!TABLE$)' AND pg_current_xact_id_if_assigned() IS NULL THEN
        LOCK TABLE lagproof.schema_restore IN ROW EXCLUSIVE MODE;
        -- The rollback releases the lock.
        RAISE no_data_found;
    END IF;
EXCEPTION WHEN no_data_found THEN
END $function$;
DROP EVENT TRIGGER IF EXISTS "!lagproof_dump";
CREATE EVENT TRIGGER "!lagproof_dump" ON ddl_command_start EXECUTE FUNCTION lagproof.wait_for_dump();
ALTER EVENT TRIGGER "!lagproof_dump" ENABLE ALWAYS;`
	lockDumpGateSQL = "LOCK TABLE lagproof.schema_restore IN SHARE MODE"
	// dropDumpGateSQL keeps the function, which a waiting statement can still be running.
	dropDumpGateSQL = `DROP EVENT TRIGGER IF EXISTS "!lagproof_dump"`
)

// runBehindDumpGate calls createDump with the statement that must begin its transaction. A gate that a failure leaves
// behind delays nothing.
func runBehindDumpGate(ctx context.Context, connection *pgx.Conn, createDump func(lockSQL string) error) error {
	if _, err := connection.Exec(ctx, createDumpGateSQL); err != nil {
		return fmt.Errorf("create event trigger !lagproof_dump: %w", err)
	}
	if err := createDump(lockDumpGateSQL); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, dropDumpGateSQL)
	return err
}
