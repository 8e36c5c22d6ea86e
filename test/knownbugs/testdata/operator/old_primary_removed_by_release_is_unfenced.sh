#!/bin/bash
# With PREVIOUS_BINARY (fe3df62): a cutover, "region remove" of the old primary, and an insert. After the upgrade, the operator runs
# "uninstall --unfence-old-primary" without --allow-unverified. CONTROL=1 runs everything with BINARY.
# EXPECTED: the removed copy stays fenced (docs/schema-support.md, "Removal").
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

new_binary=$LAGPROOF
[ "${CONTROL:-}" = 1 ] || LAGPROOF=${PREVIOUS_BINARY:?}
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
initialize_nodes
start_migration
run_cutover cloud-a ""
run_lagproof region remove onprem >remove.log 2>&1 || abort_setup "region remove: $(tail -2 remove.log)"
stop_nodes
LAGPROOF=$new_binary
start_nodes || abort_setup "the upgraded nodes do not serve"
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the insert through the gateway failed"
run_lagproof uninstall --unfence-old-primary || abort_setup "uninstall failed"
row_count=$(run_sql "$SOURCE_PORT" -c "SELECT count(*) FROM invoice")
insert_invoice "$SOURCE_PORT" 2>/dev/null || report_success "the old primary stays fenced"
report_fault "uninstall unfenced the removed old primary, which has $row_count of 2 rows"
