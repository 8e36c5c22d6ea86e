#!/bin/bash
# After start, one transaction creates a partition FROM (now()) and inserts a row with now(). CONTROL=1 uses a literal bound.
# EXPECTED: the statement is refused, or the replica has the primary's bound and row.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

bound='now()'; [ "${CONTROL:-}" = 1 ] && bound="'2020-01-01'"
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c 'CREATE TABLE scan (scanned_at timestamptz PRIMARY KEY) PARTITION BY RANGE (scanned_at)'
initialize_nodes
start_migration
run_on_gateway lagproof -U billing -1 -c "CREATE TABLE new_scan PARTITION OF scan FOR VALUES FROM ($bound) TO (MAXVALUE)" \
  -c 'INSERT INTO scan VALUES (now())'
require_later_write_on_target
wait_until 15 is_query_true "$TARGET_PORT" 'SELECT count(*) = 1 FROM scan' && wait_for_match 20 && report_success "the replica has the row"
report_fault "the replica has a later write and $(run_sql "$TARGET_PORT" -c 'SELECT count(*) FROM scan') of 1 rows, and the copies do not match"
