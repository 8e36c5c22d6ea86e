#!/bin/bash
# On the primary's read endpoint, a query calls a function that builds and runs RESET transaction_read_only, and then calls nextval.
# CONTROL=1 leaves that function out.
# EXPECTED: the query fails or ends the session, and the primary is unchanged.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY);
CREATE SEQUENCE invoice_number;
CREATE FUNCTION reset_setting(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('RESET %I', name); RETURN 1; END $$;
SQL
start_migration
wait_until 15 is_sql_result 0 onprem read_gateway 'SELECT count(*) FROM invoice' || fail_setup "the read endpoint serves no query"
first_statement="SELECT reset_setting('transaction_read_only')"
[ "${CONTROL:-}" != 1 ] || first_statement='SELECT 1'
run_sql onprem read_gateway "$first_statement; SELECT nextval('invoice_number')"
require_sql onprem dsn 'SELECT is_called FROM invoice_number'
[ "$sql_output" = f ] || report_fault_exists "the read endpoint advanced the primary's sequence invoice_number"
report_fault_gone "the read endpoint advanced no sequence"
