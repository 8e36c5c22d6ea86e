#!/bin/bash
# A failover loses the agent's disk. The gap updates one row of a table that has been rewritten before; one transaction then widens a
# column and creates another table. The WAL is kept. CONTROL=1 commits each statement.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; BEGIN; ALTER TABLE invoice ALTER amount TYPE bigint; CREATE TABLE payment (id int PRIMARY KEY); COMMIT;"
[ "${CONTROL:-}" = 1 ] && gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ALTER amount TYPE bigint; CREATE TABLE payment (id int PRIMARY KEY);"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
VACUUM FULL invoice;
SQL
start_migration
# A digest index that was just built does not survive a gap. The scrub flushes it.
sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault failover onprem-0
require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
run_until_deadline psql -Xq -v ON_ERROR_STOP=1 "$(get_endpoint onprem gateway)" <<<"$gap_statements" || fail_setup "the statements of the gap failed"
inject_fault wipe onprem-0 --only process
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
has_match() { run_lagproof verify --timeout 5s >/dev/null; }
wait_until 25 has_match
capture_lagproof verify --timeout 10s; verify_status=$command_status
state_sql="SELECT md5(string_agg(invoice::text, ',' ORDER BY id)) FROM invoice"
require_sql onprem dsn "$state_sql"; expected_state=$sql_output
differing_sites=
for site in cloud-a cloud-b cloud-c; do is_sql_result "$expected_state" $site dsn "$state_sql" || differing_sites+=" $site"; done
[ $verify_status = 0 ] && [ -z "$differing_sites" ] && report_fault_gone "the resync ended, and the copies are equal"
get_status_findings
echo "read endpoint: $(run_sql cloud-b read_gateway 'SELECT count(*) FROM invoice' | head -n 1)"
capture_lagproof repair --timeout 10s
has_text 'evidence is missing|definitions differ' "$command_output" || [ -n "$(run_sql cloud-b dsn 'SELECT id FROM lagproof.ddl_failure')" ] ||
  fail_setup "the resync neither ended nor asked for an operator"
report_fault_exists "the resync waits for an operator; verify exits with status $verify_status; differing sites:$differing_sites"
