#!/bin/bash
# Migrates EUC_JP to EUC_JP. After start, a client stores the character 0xADF0, which shares its Unicode code point with 0xA2E2.
# CONTROL=1 stores 0xA2E2.
# EXPECTED: the target has the same bytes, or verify gives no match.
source "$(dirname "$0")/../lib/own_servers.sh"

character=adf0
[ "${CONTROL:-}" = 1 ] && character=a2e2
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN"
create_server target "$TARGET_PORT" "$POSTGRES15_BIN"
start_server source
start_server target
for port in "$SOURCE_PORT" "$TARGET_PORT"; do
  run_setup_sql "$port" -d postgres -c "CREATE DATABASE app ENCODING 'EUC_JP' TEMPLATE template0"
done
export PGCLIENTENCODING=EUC_JP
value="convert_from('\\x41${character}42', 'EUC_JP')"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE product (id int PRIMARY KEY, name text)"
initialize_nodes
start_migration
run_setup_sql "$GATEWAY_PORT" -c "INSERT INTO product VALUES (2, $value)"
wait_for_match 30
verify_status=$?
[ $verify_status = 1 ] && report_success "the difference is reported"
[ $verify_status = 0 ] || abort_setup "verify: $(tail -3 verify.log)"
is_query_true "$TARGET_PORT" "SELECT name = $value FROM product" && report_success "the target has the same bytes"
report_fault "verify gave a match, but the target has $(run_sql "$TARGET_PORT" -c "SELECT convert_to(name, 'EUC_JP') FROM product")"
