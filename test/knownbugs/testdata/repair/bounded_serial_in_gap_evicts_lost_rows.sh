#!/bin/bash
# The slot is lost, and the primary loses a page. The gap then adds a unique serial column with two bounds. The WAL is kept.
# CONTROL=1 leaves out the bounds.
# EXPECTED: the replica keeps the rows of that page.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

check_sql='CHECK (number BETWEEN 1 AND 999999)'
[ "${CONTROL:-}" = 1 ] && check_sql=
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int PRIMARY KEY, note text)" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 400) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null || abort_setup "scrub"
stop_nodes
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
relation_file=source/$(run_sql "$SOURCE_PORT" -c "SELECT pg_relation_filepath('invoice')")
stop_server source
dd if=/dev/zero of="$relation_file" bs=8192 seek=1 count=1 conv=notrunc status=none || abort_setup "cannot zero page 1"
start_server source
run_setup_sql "$SOURCE_PORT" -c "SELECT lagproof.confirm_start()" -c "ALTER TABLE invoice ADD number serial UNIQUE $check_sql"
start_nodes || abort_setup "the nodes did not start"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(number) > 0 FROM invoice" || abort_setup "the column did not reach the replica"
wait_until 15 wait_for_match 5; wait_for_match 5; verify_status=$?
row_count=$(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice")
[ "$row_count" -ge 400 ] && report_success "the replica has $row_count rows; verify exits with status $verify_status"
report_fault "the replica has $row_count of 400 rows and $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM lagproof.quarantine") in its quarantine; verify exits with status $verify_status"
