#!/bin/bash
# Transaction mode. EXECUTE on set_config is revoked from PUBLIC. A client runs SET and then a query. CONTROL=1 leaves out the REVOKE.
# EXPECTED: both succeed, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<<"CREATE ROLE terminal LOGIN PASSWORD 'terminal'; CREATE TABLE scan (id int PRIMARY KEY);"
start_migration
[ "${CONTROL:-}" = 1 ] || require_sql onprem gateway 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
output=$(run_sql_at "$(get_role_endpoint onprem gateway terminal terminal)" "SET work_mem = '5MB'" 'SELECT 1') &&
  report_fault_gone "the session continued"
has_text 'set_config' "$output" || fail_setup "$output"
report_fault_exists "$output"
