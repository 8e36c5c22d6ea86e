#!/bin/bash
# The slot is lost. The gap updates a row, and adds a unique text column with a format check. Its default formats a sequence's value,
# or with DEFAULT_KIND=random is a function's random token beside a serial column. Nothing is damaged, and the WAL is kept.
# CONTROL=1 leaves out the update.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

update_sql="UPDATE invoice SET note = NULL WHERE id = 1"
[ "${CONTROL:-}" = 1 ] && update_sql="SELECT 1"
column_sql="ADD token text UNIQUE DEFAULT 'INV-' || lpad(nextval('invoice_number')::text, 6, '0') CHECK (token ~ '^INV-[0-9]{6}\$')"
[ "${DEFAULT_KIND:-}" = random ] && column_sql="ADD number serial, ADD token text UNIQUE DEFAULT generate_token() CHECK (token ~ '^[0-9a-f]{32}\$')"
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" wal_keep_size=256MB
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_databases
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int PRIMARY KEY, note text); CREATE SEQUENCE invoice_number" \
  -c "CREATE FUNCTION generate_token() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN md5(random()::text); END'" \
  -c "INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n FROM generate_series(1, 400) n"
initialize_nodes
start_migration
sleep 3 # A digest index that was just built does not survive a gap. The scrub flushes it.
run_lagproof scrub >/dev/null 2>&1 || abort_setup "scrub"
stop_nodes
run_setup_sql "$SOURCE_PORT" -c "$update_sql" -c "ALTER TABLE invoice $column_sql"
wait_until 15 run_sql "$SOURCE_PORT" -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" || abort_setup "a slot is active"
start_nodes || abort_setup "the nodes did not start"
wait_until 20 wait_for_match 5 && report_success "the resync ended"
is_query_true "$TARGET_PORT" "SELECT count(*) > 0 FROM lagproof.ddl_failure" || abort_setup "the resync neither ended nor failed at the statement"
save_status; cat findings.log
report_fault "the statement fails on the replica, and the resync waits for an operator"
