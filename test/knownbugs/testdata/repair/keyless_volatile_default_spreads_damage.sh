#!/bin/bash
# Changes one byte of a table without a key on the primary's standby and fails over to it. The only statement of the gap adds a
# column with DEFAULT gen_random_uuid(). The WAL is kept. CONTROL=1 gives the column a constant default.
# EXPECTED: the replicas keep the intact value, or a mismatch blocks the cutover.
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
default_value='gen_random_uuid()'
[ "${CONTROL:-}" = 1 ] && default_value="'00000000-0000-0000-0000-000000000000'"
require_sql onprem gateway "ALTER TABLE invoice ADD token uuid DEFAULT $default_value"
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
run_lagproof verify --timeout 60s >/dev/null
sleep 8 # An automatic repair may follow the first verdict.
capture_lagproof verify --timeout 10s; verify_status=$command_status
capture_lagproof mismatches --limit 3
damaged_count=0
for site in cloud-a cloud-b cloud-c; do
  require_sql $site dsn 'SELECT note FROM invoice WHERE id = 7'; echo "$site: $sql_output"
  [ "$sql_output" = 'amount=1000;invoice=7;' ] || damaged_count=$((damaged_count + 1))
done
[ $damaged_count = 0 ] && report_fault_gone "the replicas keep the intact row; verify exits with status $verify_status"
capture_lagproof cutover --to cloud-a --dry-run --timeout 15s
report_fault_exists "$damaged_count of 3 replicas have the damaged value; verify exits with status $verify_status, cutover --dry-run with $command_status"
