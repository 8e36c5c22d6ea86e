#!/bin/bash
# Zeroes one page of a table on the primary's standby and fails over to it. The WAL is kept. The gap fills one NULL; one statement then
# adds a column with a volatile default and sets NOT NULL. CONTROL=1 does not set NOT NULL.
# EXPECTED: the replicas keep the rows of that page, or a mismatch blocks the cutover.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

gap_statements="UPDATE invoice SET amount = 1 WHERE amount IS NULL; ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(), ALTER amount SET NOT NULL;"
[ "${CONTROL:-}" = 1 ] && gap_statements="UPDATE invoice SET amount = 1 WHERE amount IS NULL; ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid();"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
UPDATE invoice SET amount = NULL WHERE id = 290;
SQL
start_migration
# A digest index that was just built does not survive a gap. The scrub flushes it.
sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
require_sql onprem dsn 'VACUUM FREEZE invoice' CHECKPOINT "SELECT pg_relation_filepath('invoice')"
relation_file=$(dirname "$cluster_directory"/data/onprem-0*/standby.signal)/$sql_output
standby_dsn=$(get_endpoint onprem dsn | sed 's/target_session_attrs=primary/target_session_attrs=standby/')
sleep 3; run_sql_at "$standby_dsn" CHECKPOINT || fail_setup "CHECKPOINT on the standby"
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault kill onprem-0-standby --only database
zero_page "$relation_file" 1
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0
require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
run_until_deadline psql -Xq -v ON_ERROR_STOP=1 "$(get_endpoint onprem gateway)" <<<"$gap_statements" || fail_setup "the statements of the gap failed"
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
run_lagproof verify --timeout 60s >/dev/null
sleep 8 # An automatic repair may follow the first verdict.
capture_lagproof verify --timeout 10s; verify_status=$command_status
capture_lagproof mismatches --limit 3
incomplete_count=0
for site in cloud-a cloud-b cloud-c; do
  require_sql $site dsn 'SELECT count(*) FROM invoice WHERE id <> 290'; echo "$site: $sql_output of 299 rows"
  [ "$sql_output" = 299 ] || incomplete_count=$((incomplete_count + 1))
done
[ $incomplete_count = 0 ] && report_fault_gone "the replicas keep the lost rows; verify exits with status $verify_status"
capture_lagproof cutover --to cloud-a --dry-run --timeout 15s
[ $verify_status = 1 ] && [ $command_status != 0 ] && report_fault_gone "a mismatch reports the loss and blocks the cutover"
[ $verify_status = 0 ] || fail_setup "verify exits with status $verify_status"
report_fault_exists "$incomplete_count of 3 replicas have lost rows ($sql_output of 299 remain); verify exits with status 0, cutover --dry-run with $command_status"
