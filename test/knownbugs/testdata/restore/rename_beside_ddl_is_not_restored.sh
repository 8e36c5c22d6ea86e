#!/bin/bash
# After a snapshot of the primary's disk, a role that owns a table is renamed, and then creates another table. The primary is restored
# from the snapshot and rolled forward. CONTROL=1 leaves out the CREATE TABLE.
# EXPECTED: the primary regains the rename (docs/change-log.md), so the role logs in under its new name and writes to its tables.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_table() { [ "${CONTROL:-}" = 1 ] || run_setup_sql "$GATEWAY_PORT" -U "$1" -c "CREATE TABLE payment (id int PRIMARY KEY)"; }
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_for_preconditions
stop_server source
cp -a source snapshot
start_server source
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
run_setup_sql "$GATEWAY_PORT" -c "ALTER ROLE billing RENAME TO accounting"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'accounting'" || abort_setup "the rename did not reach the target"
create_table accounting
require_match
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
is_reopened() { is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence"; }
is_rename_reported() { save_status; contains_pattern 'the rename of role' findings.log; }
has_recovery_ended() { is_reopened || is_rename_reported; }
wait_until 30 has_recovery_ended || abort_setup "the primary was not rolled forward"
is_reopened || report_fault "the primary stays fenced: $(grep -m 1 'log store:' findings.log)"
wait_until 12 run_sql "$GATEWAY_PORT" -U accounting -c "INSERT INTO invoice DEFAULT VALUES" || report_fault "the renamed role cannot write"
report_success "the renamed role writes"
