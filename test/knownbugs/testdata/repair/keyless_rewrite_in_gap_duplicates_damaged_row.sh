#!/bin/bash
# Changes one byte of a table without a key on the primary's standby and fails over to it. The only statement of the gap is ALTER COLUMN
# TYPE. The WAL is kept. The script follows the advice of `repair`. CONTROL=1 inserts a row instead of the ALTER TABLE.
# EXPECTED: no replica receives the damaged row, and no copy ends with both versions.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int NOT NULL, number int NOT NULL, total int, note text NOT NULL);'
start_migration
require_sql onprem gateway "INSERT INTO invoice SELECT n, n + 5000, 1, 'amount=1000;invoice=' || n || ';' FROM generate_series(1, 100) n"
require_sql onprem dsn 'VACUUM FREEZE invoice'
require_match
sleep 4 # The horizon passes the inserts.
require_sql onprem dsn CHECKPOINT "SELECT pg_relation_filepath('invoice')"
relation_file=$(dirname "$cluster_directory"/data/onprem-0*/standby.signal)/$sql_output
standby_dsn=$(get_endpoint onprem dsn | sed 's/target_session_attrs=primary/target_session_attrs=standby/')
sleep 2; run_sql_at "$standby_dsn" CHECKPOINT || fail_setup "CHECKPOINT on the standby"
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault kill onprem-0-standby --only database
overwrite_byte "$relation_file" 'amount=1000;invoice=7;' 7 9
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0
require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
statement='ALTER TABLE invoice ALTER number TYPE bigint'
[ "${CONTROL:-}" = 1 ] && statement="INSERT INTO invoice VALUES (101, 1, 1, 'written in the gap')"
require_sql onprem gateway "$statement"
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
run_lagproof verify --timeout 60s >/dev/null
sleep 8 # An automatic repair may follow the first verdict.
capture_lagproof repair --timeout 20s
has_text "restore them with 'repair --from REPLICA'" "$command_output" && capture_lagproof repair --from cloud-a --timeout 20s
capture_lagproof verify --timeout 15s
row_sql="SELECT string_agg(note, ' ' ORDER BY note) FROM invoice WHERE id = 7"
require_sql cloud-a dsn "$row_sql"
[ "$sql_output" = 'amount=1000;invoice=7;' ] && report_fault_gone "the replica has only the intact row; verify exits with status $command_status"
report_fault_exists "cloud-a has '$sql_output', the primary '$(run_sql onprem dsn "$row_sql")'; verify exits with status $command_status"
