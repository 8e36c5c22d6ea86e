#!/bin/bash
# The slot is lost. The gap adds a column with a volatile default to a table without a key, and deletes a row between two runs of VACUUM FULL.
# Nothing is damaged, and the WAL and the digest index are kept. CONTROL=1 leaves out the first VACUUM FULL.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

rewrite_sql="VACUUM FULL invoice"
[ "${CONTROL:-}" = 1 ] && rewrite_sql="SELECT 1"
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int, note text)" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 400) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null 2>&1 || abort_setup "scrub"
stop_nodes
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
run_setup_sql "$SOURCE_PORT" -c "ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid()" -c "$rewrite_sql" \
  -c "DELETE FROM invoice WHERE id = 1" -c "VACUUM FULL invoice"
start_nodes || abort_setup "the nodes did not start"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(token) >= 0 FROM invoice" || abort_setup "the column did not reach the replica"
wait_until 15 wait_for_match 5; wait_for_match 5; verify_status=$?
[ $verify_status = 0 ] && report_success "the resync ended"
run_lagproof repair --timeout 5s >repair.log 2>&1
contains_pattern "fewer rows|evidence is missing" repair.log || abort_setup "the resync neither ended nor asked for an operator"
report_fault "the resync waits for an operator, and the replica has $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice") of 399 rows"
