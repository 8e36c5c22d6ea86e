#!/bin/bash
# The primary's server is replaced, and its pg_dump is restored while the nodes and the application keep running. pg_dump creates the
# fence's triggers in section post-data, after the rows and the indexes, which for a large database takes hours. A client inserts
# directly between sections data and post-data.
# EXPECTED: the write waits or fails, because no log store has confirmed the restored database (docs/change-log.md, "After a start of
# the primary"; P1). CONTROL=1 finishes the restore before the client writes.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

restore_section() {
  "$POSTGRES15_BIN/pg_restore" -p "$SOURCE_PORT" -d app --section="$1" primary.dump >restore.log 2>&1 || abort_setup "pg_restore --section=$1: $(head -2 restore.log)"
}
insert_row() { SQL_TIMEOUT_SECONDS=20 run_sql "$SOURCE_PORT" -U billing -c "INSERT INTO invoice (state) VALUES ('$1') RETURNING id"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1000
initialize_nodes
start_migration
"$POSTGRES15_BIN/pg_dump" -Fc -p "$SOURCE_PORT" -f primary.dump || abort_setup "pg_dump failed"
first_id=$(insert_row after_dump) || abort_setup "the insert after the dump failed"
require_match
stop_server source
rm -rf source
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN"
start_server source
run_setup_sql "$SOURCE_PORT" -d postgres -c "CREATE ROLE billing LOGIN PASSWORD 'secret'" -c "CREATE DATABASE app OWNER billing"
restore_section pre-data
restore_section data
[ "${CONTROL:-0}" != 1 ] || restore_section post-data
second_id=$(insert_row during_restore 2>&1) || report_success "the write is not acknowledged: ${second_id%%$'\n'*}"
[ "${CONTROL:-0}" = 1 ] || restore_section post-data
wait_until 8 is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM invoice WHERE state = 'during_restore'" && report_success "the replica has the acknowledged row"
report_fault "the primary acknowledged id $first_id before the restore and id $second_id during it; for id $second_id the primary has" \
  "$(run_sql "$SOURCE_PORT" -c "SELECT state FROM invoice WHERE id = $second_id") and the replica $(run_sql "$TARGET_PORT" -c "SELECT state FROM invoice WHERE id = $second_id")"
