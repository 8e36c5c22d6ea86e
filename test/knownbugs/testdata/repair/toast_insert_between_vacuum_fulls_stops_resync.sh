#!/bin/bash
# The slot is lost. The gap adds a column with a volatile default to a table without a key, and inserts a row with a TOAST value between
# two runs of VACUUM FULL. Nothing is damaged, and the WAL is kept. CONTROL=1 inserts a short value.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

hash_count=400
[ "${CONTROL:-}" = 1 ] && hash_count=1
has_verdict() { wait_for_match 3; verify_status=$?; ((verify_status <= 1)); }

create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int, note text)" \
  -c "INSERT INTO invoice SELECT n, 'invoice=' || n FROM generate_series(1, 50) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null 2>&1 || abort_setup "scrub"
stop_nodes
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
run_setup_sql "$SOURCE_PORT" -c "ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid()" -c "VACUUM FULL invoice" \
  -c "INSERT INTO invoice SELECT 51, string_agg(md5(n::text), '') FROM generate_series(1, $hash_count) n" -c "VACUUM FULL invoice"
start_nodes || abort_setup "the nodes did not start"
wait_until 60 is_query_true "$TARGET_PORT" "SELECT count(token) >= 0 FROM invoice" || abort_setup "the column did not reach the replica"
wait_until 60 has_verdict || abort_setup "verify gave no verdict: $(tail -2 verify.log)"
[ $verify_status = 0 ] && report_success "the resync ended"
requires_operator() { run_lagproof repair --timeout 5s >repair.log 2>&1; contains_pattern "fewer rows|evidence is missing" repair.log; }
wait_until 60 requires_operator || abort_setup "the resync neither ended nor asked for an operator: $(tail -2 repair.log)"
report_fault "the resync waits for an operator, and the replica has $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice") rows"
