#!/bin/bash
# A dump of the primary is taken under release fe3df62, and the nodes are upgraded. The server is then replaced and the dump restored,
# while the nodes keep running. A client inserts through the gateway between sections data and post-data.
# CONTROL=1 takes the dump after the upgrade. PREVIOUS_BINARY is the executable of fe3df62.
# EXPECTED: the write waits or fails (docs/change-log.md: "no node or gateway uses that copy"; P1).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

restore_section() {
  "$POSTGRES15_BIN/pg_restore" -p "$SOURCE_PORT" -d app --section="$1" primary.dump >restore.log 2>&1 || abort_setup "pg_restore --section=$1: $(head -2 restore.log)"
}
insert_row() { SQL_TIMEOUT_SECONDS=20 run_sql "$GATEWAY_PORT" -U billing -c "INSERT INTO invoice (state) VALUES ('$1') RETURNING id"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1000
current_binary=$LAGPROOF LAGPROOF=${PREVIOUS_BINARY:-}
[ -x "$LAGPROOF" ] || abort_setup "set PREVIOUS_BINARY"
initialize_nodes
start_migration
save_dump() { "$POSTGRES15_BIN/pg_dump" -Fc -p "$SOURCE_PORT" -f primary.dump || abort_setup "pg_dump failed"; }
save_dump
stop_nodes
LAGPROOF=$current_binary
start_nodes || abort_setup "the upgraded gateway accepts no connection"
require_match
[ "${CONTROL:-0}" != 1 ] || save_dump
first_id=$(insert_row after_dump) || abort_setup "the insert after the dump failed"
require_match
stop_server source
rm -rf source
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN"
start_server source
run_setup_sql "$SOURCE_PORT" -d postgres -c "CREATE ROLE billing LOGIN PASSWORD 'secret'" -c "CREATE DATABASE app OWNER billing"
restore_section pre-data
restore_section data
sleep 3
second_id=$(insert_row during_restore 2>&1) || report_success "the write is not acknowledged: ${second_id%%$'\n'*}"
restore_section post-data
wait_until 15 is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM invoice WHERE state = 'during_restore'" && report_success "the replica has the acknowledged row"
report_fault "the gateway acknowledged id $first_id before the restore and id $second_id during it; for id $second_id the primary has" \
  "$(run_sql "$SOURCE_PORT" -c "SELECT state FROM invoice WHERE id = $second_id") and the replica $(run_sql "$TARGET_PORT" -c "SELECT state FROM invoice WHERE id = $second_id")"
