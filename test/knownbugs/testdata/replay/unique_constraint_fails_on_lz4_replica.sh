#!/bin/bash
# After start, a unique constraint is added to a column whose value fits an index entry with the primary's pglz and not with the
# replica's LZ4. CONTROL=1 uses CREATE UNIQUE INDEX.
# EXPECTED: the replica gets the index and has a position.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

statement='ALTER TABLE route ADD CONSTRAINT route_stops UNIQUE (stops)'
[ "${CONTROL:-}" = 1 ] && statement='CREATE UNIQUE INDEX route_stops ON route (stops)'
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE TABLE route (id int PRIMARY KEY, stops text)' \
  -c "INSERT INTO route SELECT 1, string_agg('depot-' || left(md5(i::text), 2) || '/dock;', '' ORDER BY i) FROM generate_series(1, 1000) AS i"
initialize_nodes
start_migration
run_setup_sql "$GATEWAY_PORT" -c "$statement"
require_later_write_on_target
wait_until 15 is_query_true "$TARGET_PORT" "SELECT to_regclass('route_stops') IS NOT NULL AND position IS NOT NULL FROM lagproof.position" &&
  report_success "the replica has the index and a position"
report_fault "the replica lacks the index or a position: $(run_sql "$TARGET_PORT" -c 'TABLE lagproof.ddl_failure' | grep -o 'index row size[^|]*' | head -1)"
