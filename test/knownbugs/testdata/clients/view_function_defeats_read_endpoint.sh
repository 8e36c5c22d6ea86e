#!/bin/bash
# On the primary's read endpoint, a query reads a view whose function resets transaction_read_only, and then calls nextval.
# CONTROL=1 leaves the view out.
# EXPECTED: the query fails or ends the session, and the primary is unchanged.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY);
CREATE SEQUENCE invoice_number;
CREATE FUNCTION reset_mode() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RESET transaction_read_only; RETURN 1; END $$;
CREATE VIEW report AS SELECT reset_mode() AS result;
SQL
start_migration
wait_until 15 is_sql_result 0 onprem read_gateway 'SELECT count(*) FROM invoice' || fail_setup "the read endpoint serves no query"
first_statement='SELECT result FROM report'
[ "${CONTROL:-}" != 1 ] || first_statement='SELECT 1'
run_sql onprem read_gateway "$first_statement; SELECT nextval('invoice_number')"
require_sql onprem dsn 'SELECT is_called FROM invoice_number'
[ "$sql_output" = f ] || report_fault_exists "the read endpoint advanced the primary's sequence invoice_number"
report_fault_gone "the read endpoint advanced no sequence"
