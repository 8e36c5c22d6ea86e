#!/bin/bash
# Zeroes one page of a table on the primary's standby and fails over to it. The only statement of the gap adds a bigserial UNIQUE
# column, which the replicas number differently. The operator runs the advised `repair --from cloud-a`. CONTROL=1 omits UNIQUE.
# EXPECTED: the replicas keep every row of that page.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="ALTER TABLE invoice ADD number bigserial UNIQUE;"
[ "${CONTROL:-}" = 1 ] && gap_statements="ALTER TABLE invoice ADD number bigserial;"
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
capture_lagproof repair --from cloud-a --timeout 20s
capture_lagproof verify --timeout 10s
incomplete_count=0
for site in onprem cloud-a cloud-b cloud-c; do
  require_sql $site dsn 'SELECT count(*) FROM invoice'; echo "$site: $sql_output of 300 rows"
  [ $site = onprem ] || [ "$sql_output" = 300 ] || incomplete_count=$((incomplete_count + 1))
done
[ $incomplete_count = 0 ] && report_fault_gone "the replicas keep the lost rows"
report_fault_exists "$incomplete_count of 3 replicas have lost rows ($sql_output of 300 remain); verify exits with status $command_status"
