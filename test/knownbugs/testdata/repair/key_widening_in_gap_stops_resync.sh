#!/bin/bash
# A failover loses the slot. In the gap the application updates ten rows, widens the key from int to bigint, and updates one of the rows
# again. Nothing is damaged, the WAL is kept, and the key is the first column. CONTROL=1 leaves the ALTER TABLE out.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY, number int NOT NULL, total int, note text NOT NULL);'
start_migration
require_sql onprem gateway "INSERT INTO invoice SELECT n, n + 5000, 1, 'amount=1000;invoice=' || n || ';' FROM generate_series(1, 100) n"
require_sql onprem dsn 'VACUUM FREEZE invoice'
require_match
sleep 4 # The horizon passes the inserts.
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault failover onprem-0
require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
require_sql onprem gateway 'UPDATE invoice SET total = 2 WHERE id <= 10'
[ "${CONTROL:-}" = 1 ] || require_sql onprem gateway 'ALTER TABLE invoice ALTER id TYPE bigint'
require_sql onprem gateway 'UPDATE invoice SET total = 3 WHERE id = 1'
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
