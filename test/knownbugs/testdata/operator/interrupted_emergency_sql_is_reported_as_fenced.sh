#!/bin/bash
# The emergency SQL runs on a replica while a reader holds a lock on one of two tables, and ends there with its lock timeout. The nodes start
# again, and the operator runs uninstall. CONTROL=1 has no reader, so the emergency SQL finishes.
# EXPECTED: uninstall does not report that a copy which accepts writes stays fenced.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c "CREATE TABLE payment (id int PRIMARY KEY)"
initialize_nodes
start_migration
wait_for_preconditions
stop_nodes
run_lagproof uninstall --sql >emergency.sql
if [ "${CONTROL:-}" != 1 ]; then
  start_process reader.log "$POSTGRES15_BIN/psql" -XAtq -p "$TARGET_PORT" -U billing -c BEGIN -c "TABLE payment" -c "SELECT pg_sleep(200)"
  wait_until 20 is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'" || abort_setup "no reader"
fi
run_sql "$TARGET_PORT" -f emergency.sql >emergency.log 2>&1
[ "${CONTROL:-}" = 1 ] || contains_pattern 'lock timeout' emergency.log || abort_setup "emergency SQL: $(tail -2 emergency.log)"
run_setup_sql "$TARGET_PORT" -c "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'billing'"
start_nodes || abort_setup "the gateway does not serve"
run_lagproof uninstall >uninstall.log 2>&1 || abort_setup "uninstall: $(tail -2 uninstall.log)"
contains_pattern 'cloud-a.*stays fenced' uninstall.log || report_success "the copy is not reported as fenced"
insert_invoice "$TARGET_PORT" 2>insert.log || run_sql "$TARGET_PORT" -U billing -c "INSERT INTO invoice (id) VALUES (99)" 2>>insert.log ||
  report_success "the copy is fenced, as reported: $(head -1 insert.log)"
report_fault "uninstall reports that cloud-a stays fenced, and it accepts writes"
