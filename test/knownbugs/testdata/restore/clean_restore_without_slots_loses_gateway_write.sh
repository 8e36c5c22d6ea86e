#!/bin/bash
# The primary's nodes are down and its server has lost lagproof's slots. pg_restore --clean has dropped the publications, and waits for a
# reader's lock when a session of a gateway inserts a row. CONTROL=1 keeps the slots.
# EXPECTED: the insert is not acknowledged, because the restore discards it.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.queue_timeout=5s <<<'CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE account (id int PRIMARY KEY);'
start_migration
dsn=$(get_endpoint onprem dsn)
run_until_deadline pg_dump -Fc -f backup.dump "$dsn" || fail_setup pg_dump
# The session inserts once the restore has dropped a publication and waits.
timeout 40 psql -XAtq -v ON_ERROR_STOP=1 "$(get_endpoint onprem gateway)" -c "SET application_name = writer" \
  -c '\! until [ -e is_restoring ]; do sleep 0.1; done' -c 'INSERT INTO payment VALUES (1)' >writer.log 2>&1 &
writer_pid=$!
require_backend onprem "application_name = 'writer'"
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
wait_until 20 is_sql_result 0 onprem dsn "SELECT count(*) FROM pg_replication_slots WHERE active AND slot_type = 'logical'" || fail_setup "a slot is active"
[ "${CONTROL:-}" = 1 ] || require_sql onprem dsn "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'"
timeout 40 psql -XAtq "$dsn" -c "SET application_name = reader" -c "BEGIN; TABLE account" \
  -c '\! until [ -e has_written ]; do sleep 0.1; done' >/dev/null 2>&1 &
require_backend onprem "application_name = 'reader' AND state = 'idle in transaction'"
timeout 60 pg_restore --clean --dbname "$dsn" backup.dump >restore.log 2>&1 &
restore_pid=$!
require_backend onprem "application_name = 'pg_restore' AND wait_event = 'relation'"
is_sql_result 0 onprem dsn 'SELECT count(*) FROM pg_publication' || fail_setup "the restore waits before it has dropped the publications"
touch is_restoring
wait $writer_pid; writer_status=$?
touch has_written
wait $restore_pid
[ $writer_status = 0 ] || report_fault_gone "the insert was not acknowledged: $(head -1 writer.log)"
require_sql onprem dsn 'SELECT count(*) FROM payment'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived"
report_fault_exists "the gateway acknowledged an insert during the restore, and no copy has it"
