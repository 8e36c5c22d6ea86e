#!/bin/bash
# The primary's agent is down, and its mirror serves the log. A transaction inserts ten rows, stays open for 66 s and commits in a gap whose
# WAL is removed. Nothing is deleted or damaged. CONTROL=1 keeps the agent up until the gap.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, total int);
CREATE TABLE job (id serial PRIMARY KEY);
INSERT INTO invoice SELECT n, 1 FROM generate_series(1, 100) n;
SQL
start_migration
sleep 11 # An idle agent flushes its digest index every 10 s.
[ "${CONTROL:-}" = 1 ] || inject_fault kill onprem-0 --only process
require_sql onprem gateway 'INSERT INTO job DEFAULT VALUES'
mkfifo statements
run_until_deadline psql -XAtq -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" <statements >client.log 2>&1 &
exec 3>statements
echo "BEGIN; INSERT INTO invoice SELECT n, 1 FROM generate_series(101, 110) n; SELECT 'opened';" >&3
wait_until 15 grep -q opened client.log || fail_setup "the transaction did not begin: $(<client.log)"
for _ in $(seq 33); do require_sql onprem gateway 'INSERT INTO job DEFAULT VALUES'; sleep 2; done
wait_until 20 is_sql_result 34 cloud-a dsn 'SELECT count(*) FROM job' || fail_setup "cloud-a did not receive the rows"
inject_fault kill onprem-0-standby --only process
[ "${CONTROL:-}" != 1 ] || inject_fault kill onprem-0 --only process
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
sleep 8 # An automatic repair may follow the first verdict.
has_match() { run_lagproof verify --timeout 5s >/dev/null; }
wait_until 20 has_match && is_sql_result "$expected_state" cloud-a dsn "$state_sql" && report_fault_gone "the resync ended without an operator"
capture_lagproof repair --timeout 10s
has_text 'no write in the gap' "$command_output" || fail_setup "no match, and repair asks for no decision"
report_fault_exists "no copy is damaged, but the resync waits for an operator; a read at cloud-a gives: $(run_sql cloud-a read_gateway 'SELECT count(*) FROM invoice' | head -n 1)"
