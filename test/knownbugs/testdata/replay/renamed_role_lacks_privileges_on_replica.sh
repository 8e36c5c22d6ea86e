#!/bin/bash
# After start, a role that may read a table is renamed. CONTROL=1 leaves the rename out.
# EXPECTED: the rename is refused, or the role may read the replica's table under its new name.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE ROLE analyst' -c 'GRANT SELECT ON invoice TO analyst'
initialize_nodes
start_migration
role_name=analyst
if [ "${CONTROL:-}" != 1 ]; then
  role_name=auditor
  run_on_gateway lagproof -c "ALTER ROLE analyst RENAME TO $role_name"
fi
require_later_write_on_target
wait_until 15 is_query_true "$TARGET_PORT" "SELECT has_table_privilege('$role_name', 'invoice', 'SELECT')" &&
  report_success "the role has its privilege on the replica"
report_fault "the replica has a later write, and role $role_name may not read its table"
