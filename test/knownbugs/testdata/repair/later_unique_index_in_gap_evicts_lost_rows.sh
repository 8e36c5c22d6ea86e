#!/bin/bash
# While the nodes are stopped, the primary loses a page, gets a text column from a sequence that a second statement makes unique,
# and loses the slot. The WAL is kept. CONTROL=1 makes it unique in the first statement.
# EXPECTED: the replica keeps the rows of that page in its table, from which a repair can restore them.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

ddl_sql="ALTER TABLE invoice ADD code text DEFAULT concat('INV', nextval('invoice_code'))"
if [ "${CONTROL:-}" = 1 ]; then ddl_sql+=' UNIQUE;'; else ddl_sql+='; CREATE UNIQUE INDEX ON invoice (code);'; fi

create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int PRIMARY KEY, note text); CREATE SEQUENCE invoice_code" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 400) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null || abort_setup "scrub"
stop_nodes
relation_file=source/$(run_sql "$SOURCE_PORT" -c "SELECT pg_relation_filepath('invoice')")
stop_server source
dd if=/dev/zero of="$relation_file" bs=8192 seek=1 count=1 conv=notrunc status=none || abort_setup "cannot zero page 1"
start_server source
run_setup_sql "$SOURCE_PORT" -c "SELECT lagproof.confirm_start()" -f - <<<"$ddl_sql"
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
start_nodes || abort_setup "the nodes did not start"
wait_until 60 is_query_true "$TARGET_PORT" "SELECT count(*) = 2 FROM pg_indexes WHERE tablename = 'invoice'" ||
  abort_setup "the index did not reach the replica"
last_code=$(run_sql "$SOURCE_PORT" -c "SELECT code FROM invoice WHERE id = 400")
wait_until 60 is_query_true "$TARGET_PORT" "SELECT code = '$last_code' FROM invoice WHERE id = 400" || abort_setup "the resync has not copied the codes"
row_count=$(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice") || abort_setup "cannot count the replica's rows"
((row_count == 400)) && report_success "the replica has all 400 rows"
report_fault "the replica has $row_count of 400 rows; those that the primary has lost are only in the quarantine"
