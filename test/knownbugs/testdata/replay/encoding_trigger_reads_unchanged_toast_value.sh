#!/bin/bash
# In a WIN1252 database, a client updates an integer of a row that also has an unchanged 16 MB bytea value. CONTROL=1 uses UTF8.
# EXPECTED: the update does not read that value, as without lagproof.
source "$(dirname "$0")/../lib/own_servers.sh"

encoding=WIN1252; [ "${CONTROL:-}" = 1 ] && encoding=UTF8
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN"
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_server source
start_server target
for port in "$SOURCE_PORT" "$TARGET_PORT"; do
  run_setup_sql "$port" -d postgres -c "CREATE DATABASE app ENCODING '$encoding' TEMPLATE template0"
done
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE scan (id int PRIMARY KEY, state int, content bytea)" \
  -c "INSERT INTO scan SELECT 1, 0, string_agg(decode(md5(n::text), 'hex'), '') FROM generate_series(1, 1000000) AS n"
initialize_nodes
start_migration
output=$(run_sql "$GATEWAY_PORT" -c BEGIN -c "UPDATE scan SET state = 1" -c '\timing on' -c "UPDATE scan SET state = 2" -c '\timing off' \
  -c "SELECT 'blocks ' || pg_stat_get_xact_blocks_fetched(reltoastrelid) FROM pg_class WHERE relname = 'scan'" -c COMMIT) || abort_setup "$output"
grep -q '^blocks 0$' <<<"$output" && report_success "$output"
report_fault "two updates of the integer read the TOAST table: $output"
