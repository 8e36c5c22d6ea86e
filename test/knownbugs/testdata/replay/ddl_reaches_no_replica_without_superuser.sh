#!/bin/bash
# On the source, lagproof's role has the documented grants and is no superuser. The application creates a table and inserts a row.
# CONTROL=1 uses a superuser.
# EXPECTED: the statement is refused, or the row reaches the replica.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
[ "${CONTROL:-}" = 1 ] || restrict_source_role
initialize_nodes
start_migration
run_on_gateway lagproof -U billing -c 'CREATE TABLE settlement (id int PRIMARY KEY)' -c 'INSERT INTO settlement VALUES (1)'
require_later_write_on_target
is_query_true "$TARGET_PORT" 'SELECT count(*) = 1 FROM settlement' && report_success "the row reached the replica"
wait_for_match 5
report_fault "the replica has a later write and lacks the acknowledged row; verify exits with status $?"
