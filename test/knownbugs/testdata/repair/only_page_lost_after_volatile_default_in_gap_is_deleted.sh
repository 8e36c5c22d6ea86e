#!/bin/bash
# The slot is lost. The gap adds a column with a volatile default to a table without a key, and the primary then loses the only page of
# it. The WAL is kept. CONTROL=1 gives the table a primary key.
# EXPECTED: the replica keeps the rows of that page, or a mismatch blocks the cutover.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

key_sql=
[ "${CONTROL:-}" = 1 ] && key_sql='PRIMARY KEY'
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int $key_sql, note text)" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 50) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null || abort_setup "scrub"
stop_nodes
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
run_setup_sql "$SOURCE_PORT" -c "ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid()"
relation_file=source/$(run_sql "$SOURCE_PORT" -c "SELECT pg_relation_filepath('invoice')")
stop_server source
dd if=/dev/zero of="$relation_file" bs=8192 count=1 conv=notrunc status=none || abort_setup "cannot zero page 0"
start_server source
start_nodes || abort_setup "the nodes did not start"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(token) >= 0 FROM invoice" || abort_setup "the column did not reach the replica"
wait_until 15 wait_for_match 5; wait_for_match 5; verify_status=$?
row_count=$(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice")
[ "$row_count" -ge 50 ] || [ $verify_status = 1 ] && report_success "the replica has $row_count rows; verify exits with status $verify_status"
report_fault "the replica has $row_count of 50 rows and $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM lagproof.quarantine") in its quarantine; verify exits with status $verify_status"
