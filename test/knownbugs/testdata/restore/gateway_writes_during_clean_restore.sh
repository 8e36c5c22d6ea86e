#!/bin/bash
# A dump of the primary is restored into the same database with --clean, while the nodes keep running. A gateway client that connected
# earlier inserts after the rows are loaded and before the indexes and triggers exist. CONTROL=1 finishes the restore first.
# EXPECTED: the write waits or fails, or its row reaches the replica (P1).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

restore_part() { PGAPPNAME=pg_restore run_setup_sql "$SOURCE_PORT" -v ON_ERROR_STOP=0 -f "$1"; head -3 sql_error.log; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1000
initialize_nodes
start_migration
"$POSTGRES15_BIN/pg_dump" --clean --if-exists -p "$SOURCE_PORT" -f primary.sql || abort_setup "pg_dump failed"
line_number=$(grep -n -m 1 '^-- Name: .*; Type: CONSTRAINT' primary.sql | cut -d: -f1)
head -n "$line_number" primary.sql >rows.sql
tail -n +"$line_number" primary.sql >triggers.sql
mkfifo statements
"$POSTGRES15_BIN/psql" -XAt -p "$GATEWAY_PORT" -U billing <statements >client.log 2>&1 &
BACKGROUND_PIDS+=($!)
exec 3>statements
echo "INSERT INTO invoice (state) VALUES ('after_dump') RETURNING id;" >&3
wait_until 20 grep -q '^INSERT' client.log || abort_setup "the insert after the dump failed"
require_match
restore_part rows.sql
is_query_true "$SOURCE_PORT" "SELECT count(*) = 1000 FROM invoice" || abort_setup "the restore did not replace the rows"
[ "${CONTROL:-0}" != 1 ] || restore_part triggers.sql
sleep 5
echo "INSERT INTO invoice (state) VALUES ('during_restore') RETURNING id;" >&3
has_second_insert() { [ "$(grep -c '^INSERT' client.log)" = 2 ]; }
wait_until 20 has_second_insert || report_success "the write is not acknowledged: $(tail -n 3 client.log)"
[ "${CONTROL:-0}" = 1 ] || restore_part triggers.sql
wait_until 15 is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM invoice WHERE state = 'during_restore'" && report_success "the replica has the acknowledged row"
report_fault "the gateway acknowledged the ids $(grep -x '[0-9]*' client.log | xargs) before and during the restore, and the replica lacks the second row"
