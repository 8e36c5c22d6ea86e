#!/bin/bash
# After the primary's backup, a role with a privilege is renamed, and an unrelated login role is created as a member of billing.
# The backup is restored, with the replica reachable. CONTROL=1 leaves the rename out.
# EXPECTED: the restored primary regains the new role, which can write.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

insert_as_reporter() { run_sql "$GATEWAY_PORT" -U reporter -c "INSERT INTO invoice DEFAULT VALUES"; }
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE contractor LOGIN PASSWORD 'secret'" -c "GRANT SELECT ON invoice TO contractor"
initialize_nodes
start_migration
wait_for_preconditions
stop_server source
cp -a source snapshot
start_server source
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
[ "${CONTROL:-}" = 1 ] || run_setup_sql "$GATEWAY_PORT" -c "ALTER ROLE contractor RENAME TO consultant"
run_setup_sql "$GATEWAY_PORT" -c "CREATE ROLE reporter LOGIN PASSWORD 'secret' IN ROLE billing"
wait_until 30 run_sql "$TARGET_PORT" -U reporter -c "SELECT FROM invoice" || abort_setup "the new role did not reach the target"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
sleep 2
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
wait_until 60 is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence" ||
  abort_setup "the primary was not rolled forward"
wait_until 15 insert_as_reporter && report_success "the new role writes to the restored primary"
save_status; cat findings.log
report_fault "the primary is open and has $(run_sql "$SOURCE_PORT" -c "SELECT count(*) FROM pg_roles WHERE rolname = 'reporter'") roles named reporter;" \
  "rolcanlogin on the replica is $(run_sql "$TARGET_PORT" -c "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'reporter'"): $(insert_as_reporter 2>&1)"
