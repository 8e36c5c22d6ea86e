#!/bin/bash
# After the primary's disk is saved, a login is revoked, and the disk is restored before lagproof's next poll of the roles (every 5 s).
# Stopping the nodes stands for that interval. CONTROL=1 lets the replica receive the revocation.
# EXPECTED: the rolled-forward primary refuses the role.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

disabled_sql="SELECT NOT rolcanlogin FROM pg_roles WHERE rolname = 'contractor'"
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE contractor LOGIN PASSWORD 'secret' IN ROLE billing"
initialize_nodes
start_migration
wait_for_preconditions
stop_server source
cp -a source snapshot
start_server source
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
[ "${CONTROL:-}" = 1 ] || stop_nodes
run_setup_sql "$SOURCE_PORT" -c "ALTER ROLE contractor NOLOGIN"
[ "${CONTROL:-}" != 1 ] || wait_until 30 is_query_true "$TARGET_PORT" "$disabled_sql" || abort_setup "the target did not disable the role"
stop_nodes
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
start_nodes || abort_setup "the gateway accepts no connection"
wait_until 60 is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence" ||
  abort_setup "the primary was not rolled forward"
is_query_true "$SOURCE_PORT" "$disabled_sql" && report_success "the role is disabled on the primary"
report_fault "the rolled-forward primary accepts the role whose LOGIN was revoked"
