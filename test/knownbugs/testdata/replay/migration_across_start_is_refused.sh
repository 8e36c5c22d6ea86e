#!/bin/bash
# A framework's migration creates a table in a transaction before `start`, and creates its index after start has installed the event triggers.
# EXPECTED: the migration commits, and the copies match. CONTROL=1 commits before start.
source "$(dirname "$0")/../lib/own_servers.sh"

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE invoice (id int PRIMARY KEY)"
initialize_nodes
wait_sql="DO \$\$ BEGIN FOR i IN 1..300 LOOP EXIT WHEN EXISTS (SELECT FROM pg_event_trigger); PERFORM pg_sleep(0.1); END LOOP; END \$\$"
[ "${CONTROL:-}" = 1 ] && wait_sql="SELECT pg_sleep(1)"
start_process migration.log "$POSTGRES15_BIN/psql" -XAt -v ON_ERROR_STOP=1 -p "$GATEWAY_PORT" -c BEGIN \
  -c "CREATE TABLE payment (id int PRIMARY KEY, amount int)" -c "INSERT INTO payment VALUES (1, 1)" -c "$wait_sql" \
  -c "CREATE INDEX ON payment (amount)" -c COMMIT
wait_until 15 grep -q INSERT migration.log || abort_setup "the migration did not begin: $(cat migration.log)"
[ "${CONTROL:-}" = 1 ] && wait "$PROCESS_PID"
start_migration
wait "$PROCESS_PID"
grep -q '^COMMIT' migration.log || report_fault "the migration failed: $(grep -m 1 ERROR migration.log)"
require_match
is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM payment" || report_fault "the target lacks the row"
report_success "the migration committed, and the copies match"
