#!/bin/bash
# The slot is lost. The gap adds a column with a volatile default to a table without a key, and the primary's storage then changes a
# value of another column. The gap also adds a column to ANOTHER table, with a name that the first table has too. The WAL is kept.
# CONTROL=1 gives that column another name.
# EXPECTED: the replica keeps the right value, or a mismatch blocks the cutover.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

column_name=note
[ "${CONTROL:-}" = 1 ] && column_name=remark
has_verdict() { wait_for_match 3; verify_status=$?; ((verify_status <= 1)); }

create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int, note text)" -c "CREATE TABLE payment (id int PRIMARY KEY)" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 50) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null || abort_setup "scrub"
stop_nodes
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
run_setup_sql "$SOURCE_PORT" -c "ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid()" -c "ALTER TABLE payment ADD $column_name text"
relation_file=source/$(run_sql "$SOURCE_PORT" -c "SELECT pg_relation_filepath('invoice')")
stop_server source
offset=$(grep -Fabo '1000;invoice=25' "$relation_file" | head -1 | cut -d: -f1)
[ -n "$offset" ] && printf 9 | dd of="$relation_file" bs=1 seek="$offset" conv=notrunc status=none || abort_setup "cannot overwrite the amount"
start_server source
start_nodes || abort_setup "the nodes did not start"
wait_until 60 is_query_true "$TARGET_PORT" "SELECT count(token) >= 0 FROM invoice" || abort_setup "the column did not reach the replica"
wait_until 60 has_verdict || abort_setup "verify gave no verdict: $(tail -2 verify.log)"
note=$(run_sql "$TARGET_PORT" -c "SELECT note FROM invoice WHERE id = 25") || abort_setup "cannot read the replica's row"
summary="the replica has '$note'; verify exits with status $verify_status"
[ "$note" = 'amount=1000;invoice=25' ] || ((verify_status == 1)) && report_success "$summary"
report_fault "$summary"
