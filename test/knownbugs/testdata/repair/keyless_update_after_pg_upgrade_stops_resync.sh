#!/bin/bash
# The primary is upgraded with pg_upgrade as the runbook says: no write follows the last match, and none precedes the new slot.
# As soon as the gateway serves again, and before the replica resumes (its database is stopped to ensure that order),
# the application updates one row of a table without a key, and runs DDL on another table.
# Both are in the new log and in the WAL. CONTROL=1 leaves out the DDL.
# EXPECTED: the resync ends by itself, and the copies match. No row of the primary is reported as missing.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2
POSTGRES16_BIN=${LAGPROOF_POSTGRES16_BIN:?}

upgrade_source() {
  stop_server source
  mv source old_source
  create_server source "$SOURCE_PORT" "$POSTGRES16_BIN"
  prepend_hba_rule source "local all all trust"
  prepend_hba_rule old_source "local all all trust"
  run_as_server_owner env -u PGHOST timeout 90 "$POSTGRES16_BIN/pg_upgrade" -N -b "$POSTGRES16_BIN" -d old_source -D source -U postgres \
    -p $((FIRST_PORT + 30)) -P $((FIRST_PORT + 31)) >upgrade.log 2>&1 || abort_setup "pg_upgrade: $(tail -3 upgrade.log)"
  start_server source
}

create_databases "$POSTGRES16_BIN" "$POSTGRES16_BIN"
create_invoice_table
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE event AS SELECT id, 'new' AS state FROM generate_series(1, 100) AS id"
initialize_nodes
start_migration
wait_for_preconditions
stop_nodes
run_setup_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ^@ 'lagproof_'"
upgrade_source
stop_server target
run_setup_sql "$SOURCE_PORT" -c "SELECT lagproof.confirm_start()"
start_nodes || abort_setup "the gateway does not serve after the upgrade"
wait_until 20 is_query_true "$SOURCE_PORT" "SELECT bool_or(active AND confirmed_flush_lsn IS NOT NULL) FROM pg_replication_slots WHERE slot_name ^@ 'lagproof_log'" ||
  abort_setup "the log has no new slot"
run_setup_sql "$GATEWAY_PORT" -c "UPDATE event SET state = 'done' WHERE id = 1"
[ -n "${CONTROL:-}" ] || run_setup_sql "$GATEWAY_PORT" -c "ALTER TABLE invoice ADD COLUMN note text"
start_server target

has_verdict() { wait_for_match 5 || grep -q mismatch verify.log; }
wait_until 90 has_verdict
wait_for_match 20 && report_success "the resync ended, and the copies match"
grep -q mismatch verify.log || abort_setup "no verdict: $(tail -2 verify.log)"
sleep 8
wait_for_match 10 && report_success "the resync ended, and the copies match"
run_lagproof mismatches
run_lagproof repair --timeout 5s
report_fault "an update after the upgrade is reported as a lost row of the primary: $(grep -m 1 mismatch verify.log)"
