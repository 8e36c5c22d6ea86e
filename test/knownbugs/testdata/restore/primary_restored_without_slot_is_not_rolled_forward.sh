#!/bin/bash
# An insert reaches the log and the replica. The primary is then restored from an earlier base backup, which has no replication slot, and starts
# on the same timeline. CONTROL=1 starts it with recovery.signal, which begins a new timeline.
# EXPECTED: the primary is rolled forward from the log and reopened.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

is_reopened() { is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND EXISTS (SELECT FROM invoice WHERE state = 'acknowledged') FROM lagproof.fence"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1000
initialize_nodes
start_migration
wait_until 30 is_query_true "$SOURCE_PORT" "SELECT count(*) = 1 FROM lagproof.log_anchor" || abort_setup "the primary has no anchor"

run_as_server_owner "$POSTGRES15_BIN/pg_basebackup" -p "$SOURCE_PORT" -D backup -c fast || abort_setup pg_basebackup
run_setup_sql "$GATEWAY_PORT" -U billing -c "INSERT INTO invoice (state) VALUES ('acknowledged')"
require_match
stop_server source immediate
rm -rf source && mv backup source
if [ "${CONTROL:-}" = 1 ]; then
  run_as_server_owner touch source/recovery.signal
  echo "restore_command='false'" >>source/postgresql.conf
fi
start_server source

wait_until 25 is_reopened && report_success "the primary was rolled forward and reopened"
save_status; cat blockers.log
is_reopened && report_success "the primary was rolled forward and reopened"
is_query_true "$SOURCE_PORT" "SELECT mode <> 'open' FROM lagproof.fence" || abort_setup "the restored primary is not fenced"
report_fault "25 s after the restore, the primary is fenced and lacks a row that the log has"
