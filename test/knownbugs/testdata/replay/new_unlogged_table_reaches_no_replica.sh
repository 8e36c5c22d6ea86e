#!/bin/bash
# After start, a client of the gateway creates an unlogged table and inserts a row. CONTROL=1 creates a logged table.
# EXPECTED: the statement is refused, or the row reaches the replica.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

persistence=UNLOGGED; [ "${CONTROL:-}" = 1 ] && persistence=
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
initialize_nodes
start_migration
run_on_gateway unlogged -U billing -c "CREATE $persistence TABLE scan (id int PRIMARY KEY)" -c 'INSERT INTO scan VALUES (1)'
require_later_write_on_target
is_query_true "$TARGET_PORT" 'SELECT count(*) = 1 FROM scan' && report_success "the row reached the replica"
wait_for_match 5
report_fault "the replica has a later write and lacks the acknowledged row; verify exits with status $?"
