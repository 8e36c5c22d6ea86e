#!/bin/bash
# The source is lost, and the target is promoted and acknowledges an insert. It is then restored from its base backup of before the
# promotion. CONTROL=1 takes the backup after the promotion.
# EXPECTED: the new primary is rolled forward from the log and reopened without an operator's command.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_backup() { run_as_server_owner "$POSTGRES15_BIN/pg_basebackup" -p "$TARGET_PORT" -D backup -c fast --no-sync || abort_setup pg_basebackup; }
is_reopened() { is_query_true "$TARGET_PORT" "SELECT mode = 'open' AND EXISTS (SELECT FROM invoice WHERE state = 'acknowledged') FROM lagproof.fence"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_for_preconditions
[ "${CONTROL:-}" = 1 ] || create_backup
stop_server source immediate
run_lagproof promote --to cloud-a --accept-data-loss --allow-unverified >promote.log 2>&1 || abort_setup "lagproof promote: $(tail -3 promote.log)"
start_server source
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write after the promotion"
wait_until 60 is_query_true "$SOURCE_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the old primary did not rejoin"
[ "${CONTROL:-}" != 1 ] || create_backup
run_setup_sql "$GATEWAY_PORT" -U billing -c "INSERT INTO invoice (state) VALUES ('acknowledged')"
wait_until 30 is_query_true "$SOURCE_PORT" "SELECT count(*) = 12 FROM invoice" || abort_setup "the old primary did not receive the row"
stop_server target immediate
rm -rf target && mv backup target
# The recovery starts a new timeline, as a point-in-time restore does.
run_as_server_owner touch target/recovery.signal
echo "restore_command='false'" >>target/postgresql.conf
start_server target
wait_until 15 is_reopened && report_success "the primary was rolled forward and reopened"
# A roll-forward that has begun has changed the fence, and can take longer.
if ! is_query_true "$TARGET_PORT" "SELECT mode = 'replica' FROM lagproof.fence"; then
  wait_until 60 is_reopened || abort_setup "the restored primary is neither a replica nor reopened"
  report_success "the primary was rolled forward and reopened"
fi
save_status
contains_pattern 'restored from a backup' blockers.log || abort_setup "no blocker names the restore: $(<blockers.log)"
report_fault "15 s after the restore, the new primary is still fenced as a replica, and no copy accepts writes"
