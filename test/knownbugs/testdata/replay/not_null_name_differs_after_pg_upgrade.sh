#!/bin/bash
# The source has version 16 and the target 18. A NOT NULL column is renamed, and the source is later upgraded to 18 with pg_upgrade,
# which names the constraint after the new column name. The application drops that constraint by name. CONTROL=1 renames before start.
# EXPECTED: the statement reaches the replica, and so does a row with a null.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

rename_column() { run_setup_sql "$1" -U billing -c "ALTER TABLE invoice RENAME amount TO total"; }

create_databases "${LAGPROOF_POSTGRES16_BIN:?}" "$POSTGRES18_BIN"
create_invoice_table
[ -z "${CONTROL:-}" ] || rename_column "$SOURCE_PORT"
initialize_nodes
start_migration
[ -n "${CONTROL:-}" ] || rename_column "$GATEWAY_PORT"
require_match
upgrade_server source "$SOURCE_PORT" "$POSTGRES18_BIN"
require_match
wait_for_preconditions not_null
run_setup_sql "$GATEWAY_PORT" -U billing -c "ALTER TABLE invoice DROP CONSTRAINT invoice_total_not_null" -c "INSERT INTO invoice (total) VALUES (NULL)"
wait_for_match 20 && report_success "the statement and the row reached the replica"
run_sql "$TARGET_PORT" -c "SELECT left(failure::text, 300) FROM lagproof.ddl_failure AS failure" -c "SELECT 'position: ' || coalesce(applied_position::text, 'NULL') FROM lagproof.position"
is_query_true "$TARGET_PORT" "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'invoice'::regclass AND attname = 'total'" ||
  abort_setup "no match for another reason: $(tail -2 verify.log)"
report_fault "the replica keeps NOT NULL under another name, and has $(run_sql "$TARGET_PORT" -c "SELECT count(*) FROM invoice WHERE total IS NULL") of 1 new rows"
