#!/bin/bash
# The source grants a parameter to PUBLIC, and the target's server has another database. CONTROL=1 omits that database.
# EXPECTED: the preconditions of a cutover hold without a manual grant or an acceptance.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'GRANT SET ON PARAMETER log_statement TO PUBLIC'
[ "${CONTROL:-}" = 1 ] || run_setup_sql "$TARGET_PORT" -c 'CREATE DATABASE other'
initialize_nodes
start_migration
is_decided() { run_lagproof cutover --to cloud-a --dry-run --timeout 3s >cutover.log 2>&1 || contains_pattern log_statement cutover.log; }
wait_until 60 is_decided || abort_setup "lagproof cutover: $(tail -3 cutover.log)"
is_query_true "$TARGET_PORT" "SELECT has_parameter_privilege('billing', 'log_statement', 'SET')" && report_success "the target has the grant"
report_fault "$(contains_pattern log_statement cutover.log | head -1)"
