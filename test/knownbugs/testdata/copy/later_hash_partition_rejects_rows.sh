#!/bin/bash
# Migrates from LATIN1 to UTF8. After start, creates a table that is hash-partitioned on text, and inserts keys with non-ASCII letters.
# CONTROL=1 gives the target LATIN1.
# EXPECTED: every acknowledged row reaches the target, or the table is refused.
source "$(dirname "$0")/../lib/own_servers.sh"

target_encoding=UTF8
[ "${CONTROL:-}" = 1 ] && target_encoding=LATIN1
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN"
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_server source
start_server target
run_setup_sql "$SOURCE_PORT" -d postgres -c "CREATE DATABASE app ENCODING 'LATIN1' TEMPLATE template0"
run_setup_sql "$TARGET_PORT" -d postgres -c "CREATE DATABASE app ENCODING '$target_encoding' TEMPLATE template0"
initialize_nodes
start_migration
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE depot (city text PRIMARY KEY) PARTITION BY HASH (city)"
for remainder in 0 1 2 3; do
  run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE depot_$remainder PARTITION OF depot FOR VALUES WITH (MODULUS 4, REMAINDER $remainder)"
done
run_setup_sql "$SOURCE_PORT" -c "INSERT INTO depot VALUES ('Berlin')"
run_setup_sql "$GATEWAY_PORT" -c "INSERT INTO depot SELECT 'M' || chr(252) || 'nchen ' || n FROM generate_series(1, 100) AS n"
wait_until 20 is_query_true "$TARGET_PORT" "SELECT count(*) = 101 FROM depot" && report_success "the target has all 101 rows"
save_status; cat findings.log
report_fault "after 20 s the target has $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM depot") of 101 rows and serves reads at position" \
  "$(run_sql "$TARGET_PORT" -c "SELECT position FROM lagproof.position")"
