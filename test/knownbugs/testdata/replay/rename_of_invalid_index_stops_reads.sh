#!/bin/bash
# A failed CREATE INDEX CONCURRENTLY leaves an invalid index on the primary, which no replica has. The application renames it.
# CONTROL=1 drops it instead.
# EXPECTED: the replicas keep serving reads.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY, code int); INSERT INTO invoice VALUES (1, 1), (2, 1);'
start_migration
run_sql onprem gateway 'CREATE UNIQUE INDEX CONCURRENTLY invoice_code ON invoice (code)' && fail_setup "the build succeeded"
statement='ALTER INDEX invoice_code RENAME TO invoice_code_failed'; [ "${CONTROL:-}" = 1 ] && statement='DROP INDEX invoice_code'
require_sql onprem gateway "$statement" 'INSERT INTO invoice VALUES (3, 3)'
wait_until 30 is_sql_result 3 cloud-b dsn 'SELECT count(*) FROM invoice' || fail_setup "cloud-b lacks a later write"
output=$(run_sql cloud-b read_gateway 'SELECT count(*) FROM invoice') && report_fault_gone "cloud-b serves reads"
require_sql cloud-b dsn 'SELECT count(*) FROM lagproof.ddl_failure'
[ "$sql_output" = 1 ] || fail_setup "$output"
report_fault_exists "the statement has failed on the replicas, which refuse reads: $output"
