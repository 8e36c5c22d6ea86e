#!/bin/bash
# Zeroes one page of a table on the primary's standby and fails over to it. The only statement of the gap replaces the primary key by a
# new column with DEFAULT gen_random_uuid(). The WAL is kept. CONTROL=1 adds the column and keeps the key.
# EXPECTED: the replicas keep the rows of that page, or a mismatch blocks the cutover.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="ALTER TABLE invoice DROP CONSTRAINT invoice_pkey, ADD token uuid DEFAULT gen_random_uuid() PRIMARY KEY;"
[ "${CONTROL:-}" = 1 ] && gap_statements="ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid();"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_nodes_and_damage_standby
write_gap_after_failover "$gap_statements"
start_primary_nodes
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
