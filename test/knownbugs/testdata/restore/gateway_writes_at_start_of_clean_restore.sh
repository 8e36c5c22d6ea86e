#!/bin/bash
# A dump of the primary is restored into the same database with --clean, while the nodes keep running. A gateway client that connected
# earlier inserts after the restore has dropped the publications and triggers, and before it drops the tables.
# CONTROL=1 inserts before the restore.
# EXPECTED: the write waits or fails, or its row reaches the replica (P1).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

restore_part() { PGAPPNAME=pg_restore run_setup_sql "$SOURCE_PORT" -v ON_ERROR_STOP=0 -f "$1"; }
has_insert_count() { [ "$(grep -c '^INSERT' client.log)" = "$1" ]; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
"$POSTGRES15_BIN/pg_dump" --clean --if-exists -p "$SOURCE_PORT" -f primary.sql || abort_setup "pg_dump failed"
line_number=$(grep -n -m 1 '^ALTER TABLE .* DROP CONSTRAINT' primary.sql | cut -d: -f1)
head -n $((line_number - 1)) primary.sql >drops.sql
tail -n +"$line_number" primary.sql >remainder.sql
mkfifo statements
"$POSTGRES15_BIN/psql" -XAt -p "$GATEWAY_PORT" -U billing <statements >client.log 2>&1 &
BACKGROUND_PIDS+=($!)
exec 3>statements
echo "INSERT INTO invoice (state) VALUES ('after_dump');" >&3
wait_until 20 has_insert_count 1 || abort_setup "the insert after the dump failed"
require_match
[ "${CONTROL:-0}" = 1 ] || restore_part drops.sql
echo "INSERT INTO invoice (state) VALUES ('during_restore');" >&3
wait_until 20 has_insert_count 2 || report_success "the write is not acknowledged: $(tail -n 3 client.log)"
[ "${CONTROL:-0}" = 1 ] || restore_part remainder.sql
wait_until 8 is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM invoice WHERE state = 'during_restore'" && report_success "the replica has the acknowledged row"
report_fault "the gateway acknowledged a row after the restore had dropped the publications, and no copy has it"
