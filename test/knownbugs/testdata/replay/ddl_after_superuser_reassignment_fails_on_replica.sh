#!/bin/bash
# One transaction gives a superuser's table to another role with REASSIGN OWNED, and alters it as that role.
# CONTROL=1 makes the old owner an ordinary role.
# EXPECTED: the replica has the new column.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

attribute=SUPERUSER; [ "${CONTROL:-}" = 1 ] && attribute=
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE contractor $attribute" -c 'CREATE TABLE tariff (id int PRIMARY KEY)' -c 'ALTER TABLE tariff OWNER TO contractor'
initialize_nodes
start_migration
run_on_gateway lagproof -1 -c 'REASSIGN OWNED BY contractor TO billing' -c 'SET LOCAL ROLE billing' -c 'ALTER TABLE tariff ADD price int'
require_later_write_on_target
wait_until 10 is_query_true "$TARGET_PORT" 'SELECT count(price) = 0 FROM tariff' && report_success "the replica has the column"
report_fault "the replica lacks the column: $(run_sql "$TARGET_PORT" -c 'SELECT error FROM lagproof.ddl_failure')"
