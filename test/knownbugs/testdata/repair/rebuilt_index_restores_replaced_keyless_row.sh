#!/bin/bash
# One byte of a row of a table without a key changes on the primary, and the application updates that row. The primary's agent then loses
# its disk, and the operator runs the advised `repair --from cloud-a`. CONTROL=1 keeps the disk.
# EXPECTED: without --restore-deleted, the repair does not put the obsolete version of the row beside the current one.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration
require_sql onprem dsn 'VACUUM FREEZE invoice'
sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
stop_database_for_damage onprem invoice
overwrite_byte "$relation_file" 'amount=1000;invoice=7;' 7 9
inject_fault start onprem-0 --only database
wait_until 60 is_sql_result 300 onprem gateway 'SELECT count(*) FROM invoice' || fail_setup "the gateway serves no query"
require_sql onprem gateway "UPDATE invoice SET note = 'corrected', amount = -1 WHERE id = 7"
has_damage() { run_lagproof scrub --site onprem >/dev/null; [ $? = 1 ]; }
wait_until 40 has_damage || fail_setup "the scrub found no damage"
sleep 5 # The agent backs up the mismatch.
if [ "${CONTROL:-}" != 1 ]; then inject_fault wipe onprem-0 --only process; inject_fault start onprem-0; sleep 10; fi
capture_lagproof verify --timeout 60s
capture_lagproof repair --timeout 15s
capture_lagproof repair --from cloud-a --timeout 20s; repair_status=$command_status
capture_lagproof verify --timeout 10s
require_sql onprem dsn 'SELECT count(*) FROM invoice WHERE id = 7'
[ "$sql_output" = 1 ] && report_fault_gone "the primary has one version of the row"
report_fault_exists "the primary has $sql_output versions of the row; repair exits with status $repair_status, verify with $command_status"
