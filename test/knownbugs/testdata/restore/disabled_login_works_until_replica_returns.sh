#!/bin/bash
# A role is disabled with NOLOGIN, and the change reaches the target. The primary is then restored from an earlier disk snapshot and rolled forward
# while the only replica is down. CONTROL=1 keeps the replica running.
# EXPECTED: the role cannot log in to the primary and write, because it is still disabled or the primary stays fenced.
source "$(dirname "$0")/../lib/own_servers.sh"

disable_role() {
  run_setup_sql "$GATEWAY_PORT" -c "ALTER ROLE former_employee NOLOGIN"
  wait_until 30 is_query_true "$TARGET_PORT" "SELECT NOT rolcanlogin FROM pg_roles WHERE rolname = 'former_employee'" ||
    abort_setup "NOLOGIN did not reach the target"
}
insert_as_disabled_role() { SQL_TIMEOUT_SECONDS=10 run_sql "$GATEWAY_PORT" -U former_employee -c "INSERT INTO invoice DEFAULT VALUES"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE former_employee LOGIN PASSWORD 'secret' IN ROLE billing"
initialize_nodes
start_migration
wait_until 30 is_query_true "$SOURCE_PORT" "SELECT count(*) = 1 FROM lagproof.log_anchor" || abort_setup "the primary has no anchor"
stop_server source
cp -a source snapshot
start_server source
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
disable_role
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
[ "${CONTROL:-}" = 1 ] || stop_server target
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
if ! wait_until 60 is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence"; then
  save_status
  contains_pattern former_employee blockers.log && report_success "the primary stays fenced, and a blocker names the role"
  abort_setup "the primary was not rolled forward: $(sed -n 2p blockers.log)"
fi
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write after the roll-forward"
wait_until 3 insert_as_disabled_role || report_success "the disabled role cannot write"
report_fault "after the roll-forward, the disabled role former_employee logged in through the gateway and inserted a row"
