#!/bin/bash
# A transaction inserts ten rows. Before the next snapshot, 600 commits alternate with rollbacks. It then commits in a gap whose
# WAL is removed. Nothing is deleted or damaged. CONTROL=1 runs 100 of each.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

# By default a snapshot follows within two seconds.
create_cluster --set verify.checkpoint_interval=1h <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, total int);
CREATE TABLE job (id serial PRIMARY KEY);
INSERT INTO invoice SELECT n, 1 FROM generate_series(1, 100) n;
SQL
start_migration
mkfifo statements
run_until_deadline psql -XAtq -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" <statements >client.log 2>&1 &
exec 3>statements
echo "BEGIN; INSERT INTO invoice SELECT n, 1 FROM generate_series(101, 110) n; SELECT 'opened';" >&3
wait_until 15 grep -q opened client.log || fail_setup "the transaction did not begin: $(<client.log)"
job_count=600; [ "${CONTROL:-}" = 1 ] && job_count=100
require_sql onprem dsn "DO \$\$ BEGIN FOR n IN 1..$job_count LOOP
  INSERT INTO job DEFAULT VALUES; COMMIT; INSERT INTO job DEFAULT VALUES; ROLLBACK;
END LOOP; END \$\$"
wait_until 20 is_sql_result $job_count cloud-a dsn 'SELECT count(*) FROM job' || fail_setup "cloud-a did not receive the rows"
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
has_no_log_slot() {
  run_sql onprem dsn "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'" >/dev/null
}
wait_until 15 has_no_log_slot || fail_setup "cannot drop the log's slot"
echo "COMMIT; SELECT 'committed';" >&3; exec 3>&-
wait_until 15 grep -q committed client.log || fail_setup "the transaction did not commit: $(<client.log)"
# 0 is PostgreSQL's default; the local cluster's standbys keep 64 MB.
require_sql onprem dsn 'ALTER SYSTEM SET wal_keep_size = 0' 'SELECT pg_reload_conf()'
for _ in 1 2 3; do require_sql onprem dsn "SELECT pg_logical_emit_message(true, 'test', '')" 'SELECT pg_switch_wal()' CHECKPOINT; done
state_sql="SELECT count(*) || ' rows, sum(total) = ' || sum(total) FROM invoice"
require_sql onprem dsn "$state_sql"; expected_state=$sql_output
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
run_lagproof verify --timeout 60s >/dev/null
sleep 4 # An automatic repair may follow the first verdict.
has_match() { run_lagproof verify --timeout 5s >/dev/null; }
wait_until 10 has_match && is_sql_result "$expected_state" cloud-a dsn "$state_sql" && report_fault_gone "the resync ended without an operator"
capture_lagproof repair --timeout 10s
has_text 'no write in the gap' "$command_output" || fail_setup "no match, and repair asks for no decision"
report_fault_exists "no copy is damaged, but the resync waits for an operator; a read at cloud-a gives: $(run_sql cloud-a read_gateway 'SELECT count(*) FROM invoice' | head -n 1)"
