#!/bin/bash
# On the source, lagproof's role cannot create event triggers. The application creates a view, a function and a sequence in schema
# lagproof. The operator stops the nodes and runs the emergency SQL. CONTROL=1 creates them in schema public.
# EXPECTED: the statements are refused, or the objects survive in some schema.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

schema=lagproof; [ "${CONTROL:-}" = 1 ] && schema=public
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
restrict_source_role
# The default search_path of this role begins with schema lagproof.
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE lagproof SUPERUSER LOGIN PASSWORD 'secret'"
initialize_nodes
start_migration
run_on_gateway 'schema.*lagproof' -U lagproof -c "CREATE VIEW $schema.open_invoice AS SELECT id FROM invoice" \
  -c "CREATE FUNCTION $schema.get_tax_rate() RETURNS int RETURN 19" -c "CREATE SEQUENCE $schema.receipt_number"
stop_nodes
run_lagproof uninstall --sql >emergency.sql || abort_setup "lagproof uninstall --sql"
run_sql "$SOURCE_PORT" -f emergency.sql >emergency.log 2>&1; sql_status=$?
dropped_names=$(run_sql "$SOURCE_PORT" -c "SELECT unnest('{open_invoice,get_tax_rate,receipt_number}'::name[])
  EXCEPT SELECT relname FROM pg_class EXCEPT SELECT proname FROM pg_proc ORDER BY 1") || abort_setup "cannot read the source's catalog"
[ -z "$dropped_names" ] || report_fault "the emergency SQL exited with status $sql_status and dropped $dropped_names"
[ $sql_status = 0 ] || contains_pattern 'open_invoice|get_tax_rate|receipt_number' emergency.log || abort_setup "emergency SQL: $(tail -2 emergency.log)"
report_success "the objects survive; the emergency SQL exited with status $sql_status"
