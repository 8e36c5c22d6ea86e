#!/bin/bash
# A pg_dump of a replica takes its snapshot while the scrub rebuilds a GIN index, and locks the table after the rebuild has ended.
# The snapshot is exported by a session whose application_name is not pg_dump, so the rebuild does not wait for it.
# EXPECTED: the dump has the index.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

hold_snapshot() {
  start_process "$1.log" env PGAPPNAME="$1" "$POSTGRES15_BIN/psql" -XAtq -p "$TARGET_PORT" \
    -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SELECT pg_export_snapshot()" -c "SELECT pg_sleep(100)"
  wait_until 10 test -s "$1.log" || abort_setup "session $1 exported no snapshot"
}
end_session() { run_setup_sql "$TARGET_PORT" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = '$1'"; }
wait_for_rebuild() {
  wait_until 20 is_query_true "$TARGET_PORT" "SELECT count(*) = 0 FROM pg_class WHERE oid = $index_oid" || abort_setup "the index was not rebuilt"
}

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
run_setup_sql "$SOURCE_PORT" -U billing -c "ALTER TABLE invoice ADD tags text[]" -c "CREATE INDEX invoice_tags ON invoice USING gin (tags)"
initialize_nodes --set scrub.interval=2s --set scrub.max_age=20s
start_migration
hold_snapshot report
wait_until 30 is_query_true "$TARGET_PORT" "SELECT phase = 'waiting for old snapshots' FROM pg_stat_progress_create_index" ||
  abort_setup "the scrub began no rebuild"
index_oid=$(run_sql "$TARGET_PORT" -c "SELECT 'invoice_tags'::regclass::oid")
sleep 2 # The scrub lists the old snapshots.
# The control takes the snapshot after the rebuild.
[ "${CONTROL:-0}" = 1 ] || hold_snapshot dump
end_session report
wait_for_rebuild
[ "${CONTROL:-0}" != 1 ] || hold_snapshot dump
run_with_timeout 20 "$POSTGRES15_BIN/pg_dump" -p "$TARGET_PORT" --snapshot "$(head -1 dump.log)" -f replica.sql 2>pg_dump.log
case $? in
0) grep -q 'CREATE INDEX invoice_tags ON' replica.sql || report_fault "pg_dump succeeded, and its output lacks index invoice_tags" ;;
*) abort_setup "pg_dump: $(head -2 pg_dump.log)" ;;
esac
report_success "the dump has index invoice_tags"
