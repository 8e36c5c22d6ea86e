#!/bin/bash
# The primary is restored from a disk snapshot while the nodes are down. Before they start, the operator disables a login on it.
# EXPECTED: the target disables it too, at the latest after the remedy that status names. CONTROL=1 disables it after the roll-forward.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE former_employee LOGIN PASSWORD 'secret'"
initialize_nodes
start_migration
disable_login() { run_setup_sql "$SOURCE_PORT" -c "ALTER ROLE former_employee NOLOGIN"; }
is_login_disabled() { is_query_true "$TARGET_PORT" "SELECT NOT rolcanlogin FROM pg_roles WHERE rolname = 'former_employee'"; }
stop_server source; cp -a source snapshot; start_server source
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
require_match
stop_nodes
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
[ "${CONTROL:-0}" = 1 ] || disable_login
start_nodes
wait_until 40 is_query_true "$SOURCE_PORT" "SELECT count(*) = 11 FROM invoice, lagproof.fence WHERE mode = 'open'" || abort_setup "no roll-forward"
disable_login
wait_until 20 is_login_disabled && report_success "the change reached the target"
save_status; cat findings.log
report_fault "the target still accepts the disabled login, although the change was repeated after the roll-forward"
