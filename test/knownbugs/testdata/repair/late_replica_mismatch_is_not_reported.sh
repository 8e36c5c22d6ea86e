#!/bin/bash
# A replica passes every checkpoint later than verify.max_checkpoint_age, here 2 s, because the data into its site is delayed by 3 s.
# One of its rows is changed. CONTROL=1 keeps the default of 1 h.
# EXPECTED: the mismatch is reported within two minutes of every copy passing that position.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

max_age=2s; [ "${CONTROL:-}" = 1 ] && max_age=1h
create_cluster --set verify.max_checkpoint_age=$max_age <<<'CREATE TABLE invoice (id int PRIMARY KEY, amount int); INSERT INTO invoice VALUES (1, 10);'
start_migration
inject_fault delay cloud-b 3s; sleep 8
require_sql cloud-b dsn 'SET lagproof.bypass_fence = on' 'UPDATE invoice SET amount = 99'
require_sql onprem gateway 'INSERT INTO invoice VALUES (2, 20)'
for site in cloud-a cloud-b cloud-c; do wait_until 40 is_sql_result 2 $site dsn 'SELECT count(*) FROM invoice' || fail_setup "replication stopped at $site"; done
is_reported() { sleep 2; has_text 'id=1 ' "$(run_lagproof mismatches)"; }
wait_until 122 is_reported && report_fault_gone "the mismatch is reported"
report_fault_exists "every copy passed the position 2 minutes ago, and no mismatch is reported"
