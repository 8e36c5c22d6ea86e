#!/bin/bash
# Zeroes one page of a table on the primary. Before a scrub reads it, the application adds a column with a volatile default.
# There is no failover and no gap. CONTROL=1 uses a constant default.
# EXPECTED: the replicas keep the rows of that page.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

column_definition='token uuid DEFAULT gen_random_uuid()'
[ "${CONTROL:-}" = 1 ] && column_definition='token int DEFAULT 1'
create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration
require_sql onprem dsn 'VACUUM FREEZE invoice'
stop_database_for_damage onprem invoice
zero_page "$relation_file" 1
inject_fault start onprem-0 --only database
wait_until 60 is_sql_result 180 onprem gateway 'SELECT count(note) FROM invoice' || fail_setup "the rows are not lost"
require_sql onprem gateway "ALTER TABLE invoice ADD $column_definition"
wait_until 30 is_sql_result 0 cloud-a dsn 'SELECT count(token) FROM invoice WHERE false' || fail_setup "the column did not reach cloud-a"
capture_lagproof verify --timeout 15s
require_sql cloud-a dsn 'SELECT count(*) FROM lagproof.quarantine'; quarantine_count=$sql_output
require_sql cloud-a dsn 'SELECT count(*) FROM invoice'
[ "$sql_output" = 300 ] && report_fault_gone "cloud-a keeps the lost rows"
report_fault_exists "cloud-a has $sql_output of 300 rows and $quarantine_count in its quarantine; verify exits with status $command_status"
