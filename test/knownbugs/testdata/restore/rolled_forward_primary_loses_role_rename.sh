#!/bin/bash
# The role that owns a table is renamed after the primary's disk is saved. The primary is then restored from that snapshot and rolled forward.
# CONTROL=1 renames the role before the snapshot.
# EXPECTED: the role can use its table under its new name (CORE-8).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

rename_role() { run_setup_sql "$GATEWAY_PORT" -c "ALTER ROLE clerk RENAME TO depot"; }
insert_as() { SQL_TIMEOUT_SECONDS=10 run_sql "$GATEWAY_PORT" -U "$1" -c "INSERT INTO waybill VALUES ($RANDOM)"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE clerk LOGIN PASSWORD 'secret'" -c "CREATE TABLE waybill (id int)" -c "ALTER TABLE waybill OWNER TO clerk"
initialize_nodes
start_migration
wait_for_preconditions
[ "${CONTROL:-}" != 1 ] || rename_role
stop_server source
cp -a source snapshot
start_server source
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
[ "${CONTROL:-}" = 1 ] || rename_role
wait_until 10 insert_as depot || abort_setup "the renamed role cannot write before the restore"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'depot'" || abort_setup "the role did not reach the target"
require_match
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
wait_until 60 insert_invoice "$GATEWAY_PORT" || abort_setup "the primary was not rolled forward"
wait_until 7 insert_as depot && report_success "the renamed role can write"
insert_as depot 2>errors.log && report_success "the renamed role can write"
insert_as clerk 2>>errors.log
save_status; cat findings.log
report_fault "the renamed role cannot use its table on the rolled-forward primary: $(<errors.log)"
