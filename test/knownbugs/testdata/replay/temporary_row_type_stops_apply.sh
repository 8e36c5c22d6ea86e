#!/bin/bash
# A permanent table is created with a column of a temporary table's row type, as CREATE TABLE AS SELECT t FROM temporary_table t does.
# EXPECTED: the primary refuses it, or other tables keep replicating. CONTROL=1 selects the columns instead of the row.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

select_list=scratch; [ "${CONTROL:-}" = 1 ] && select_list='scratch.*'
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
output=$(run_sql onprem gateway 'CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id' "CREATE TABLE saved AS SELECT $select_list FROM scratch") ||
  { has_text lagproof "$output" && report_fault_gone "the primary refused the statement"; fail_setup "$output"; }
require_sql onprem gateway 'INSERT INTO payment VALUES (1)'
wait_until 20 is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment' && report_fault_gone "the payment reached cloud-b"
report_fault_exists "the payment has not reached cloud-b: $(get_status_findings | grep -m 1 apply)"
