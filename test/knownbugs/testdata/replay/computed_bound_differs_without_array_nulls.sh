#!/bin/bash
# With array_nulls = off, a client creates a partition whose bound is an array of NULL and the current time. CONTROL=1 keeps array_nulls = on.
# EXPECTED: the statement is refused, or the replica has the primary's bound.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

array_nulls=off; [ "${CONTROL:-}" = 1 ] && array_nulls=on
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE TABLE route (times timestamptz[]) PARTITION BY LIST (times)'
initialize_nodes
start_migration
run_on_gateway array_nulls -c "SET array_nulls = $array_nulls" -c 'CREATE TABLE new_route PARTITION OF route FOR VALUES IN (ARRAY[NULL, now()])'
require_later_write_on_target
get_bound() { run_sql "$1" -c "SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname = 'new_route'"; }
primary_bound=$(get_bound "$SOURCE_PORT") && replica_bound=$(get_bound "$TARGET_PORT") || abort_setup "cannot read the bounds"
[ "$primary_bound" = "$replica_bound" ] && report_success "both copies have $primary_bound"
wait_for_match 5
report_fault "verify exits with status $?; the primary has $primary_bound, and the replica $replica_bound"
