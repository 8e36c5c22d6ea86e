#!/bin/bash
# A page of the primary that has only deleted rows is zeroed, while index entries still point into it. New rows can then take
# their places, and the index finds them under the wrong keys. CONTROL=1 zeroes a page of live rows.
# EXPECTED: scrub exits with status 1.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text) WITH (autovacuum_enabled = off);
INSERT INTO invoice SELECT n, md5(n::text) FROM generate_series(1, 1000) AS n;
SQL
start_migration
require_sql onprem gateway "DELETE FROM invoice WHERE ctid >= '(1,0)' AND ctid < '(2,0)'"
require_match
page_number=1; [ "${CONTROL:-}" = 1 ] && page_number=2
stop_database_for_damage onprem invoice
zero_page "$relation_file" $page_number
inject_fault start onprem-0
capture_lagproof scrub --timeout 60s
[ $command_status = 1 ] && report_fault_gone "scrub reports the damage"
[ $command_status = 0 ] || fail_setup "scrub exited with status $command_status"
report_fault_exists "scrub finds no damage"
