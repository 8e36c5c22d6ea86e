#!/bin/bash
# The primary's agent is down, and its mirror serves the log. The log's last transaction inserts 100 rows under a savepoint. The primary then
# fails over to a standby with one changed byte, and the WAL is removed. The gap writes no row of the table. CONTROL=1 sets no savepoint.
# EXPECTED: the replicas keep the intact row.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

# No snapshot may follow the transaction. By default one does within two seconds.
create_cluster --set verify.checkpoint_interval=1h <<<'CREATE TABLE invoice (id int PRIMARY KEY, note text NOT NULL);'
start_migration
sleep 11 # An idle agent flushes its digest index every 10 s.
inject_fault kill onprem-0 --only process
statement='SAVEPOINT batch'; [ "${CONTROL:-}" = 1 ] && statement='SELECT 1'
require_sql onprem gateway "BEGIN; $statement; INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';' FROM generate_series(1, 100) n; COMMIT"
for site in cloud-a cloud-b cloud-c; do
  wait_until 40 is_sql_result 100 $site dsn 'SELECT count(*) FROM invoice' || fail_setup "$site did not receive the rows"
done
require_sql onprem dsn 'VACUUM FREEZE invoice' CHECKPOINT "SELECT pg_relation_filepath('invoice')"
relation_file=$(dirname "$cluster_directory"/data/onprem-0*/standby.signal)/$sql_output
standby_dsn=$(get_endpoint onprem dsn | sed 's/target_session_attrs=primary/target_session_attrs=standby/')
sleep 2; run_sql_at "$standby_dsn" CHECKPOINT || fail_setup "CHECKPOINT on the standby"
inject_fault kill onprem-0-standby
overwrite_byte "$relation_file" 'amount=1000;invoice=7;' 7 9
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0
require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
# 0 is PostgreSQL's default; the local cluster's standbys keep 64 MB.
require_sql onprem dsn 'ALTER SYSTEM SET wal_keep_size = 0' 'SELECT pg_reload_conf()'
for _ in 1 2 3; do require_sql onprem dsn "SELECT pg_logical_emit_message(true, 'test', '')" 'SELECT pg_switch_wal()' CHECKPOINT; done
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
