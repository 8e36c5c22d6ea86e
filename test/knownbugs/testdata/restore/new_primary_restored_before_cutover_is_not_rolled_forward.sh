#!/bin/bash
# After a cutover and three acknowledged, replicated writes, the new primary is restored from its base backup of before the cutover.
# CONTROL=1 takes the backup after the cutover.
# EXPECTED: it is rolled forward from the log and reopened without an operator's command.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_backup() { run_as_server_owner "$POSTGRES15_BIN/pg_basebackup" -p "$TARGET_PORT" -D backup -c fast || abort_setup pg_basebackup; }
is_reopened() { is_query_true "$TARGET_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 103 FROM lagproof.fence"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
initialize_nodes
start_migration
wait_for_preconditions
[ "${CONTROL:-0}" = 1 ] || create_backup
run_cutover cloud-a ''
require_match
# The control takes the backup after the cutover.
[ "${CONTROL:-0}" != 1 ] || { sleep 3; create_backup; }
for _ in 1 2 3; do insert_invoice "$GATEWAY_PORT" || abort_setup insert; done
require_match
stop_server target immediate
rm -rf target && mv backup target
# The recovery starts a new timeline, as a point-in-time restore does.
run_as_server_owner touch target/recovery.signal
echo "restore_command='false'" >>target/postgresql.conf
start_server target

wait_until 25 is_reopened && report_success "the primary was rolled forward and reopened"
save_status; cat blockers.log
is_reopened && report_success "the primary was rolled forward and reopened"
is_query_true "$TARGET_PORT" "SELECT mode = 'replica' FROM lagproof.fence" || abort_setup "the restored primary is not fenced as a replica"
report_fault "25 s after the restore, the primary is still fenced as a replica, and no copy accepts writes"
