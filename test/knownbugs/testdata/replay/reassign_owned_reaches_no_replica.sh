#!/bin/bash
# After start, REASSIGN OWNED gives a table to another role. CONTROL=1 uses ALTER TABLE ... OWNER TO.
# EXPECTED: the statement is refused, or the replica's table has the new owner.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

statement='REASSIGN OWNED BY contractor TO billing'; [ "${CONTROL:-}" = 1 ] && statement='ALTER TABLE tariff OWNER TO billing'
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE ROLE contractor' -c 'CREATE TABLE tariff (id int PRIMARY KEY)' -c 'ALTER TABLE tariff OWNER TO contractor'
initialize_nodes
start_migration
run_on_gateway lagproof -c "$statement"
require_later_write_on_target
wait_until 12 is_query_true "$TARGET_PORT" "SELECT tableowner = 'billing' FROM pg_tables WHERE tablename = 'tariff'" &&
  report_success "the replica's table has the new owner"
report_fault "the replica has a later write, and its table keeps the earlier owner"
