#!/bin/bash
# Renames a column of a loading table that has a deferred index and a NOT VALID check constraint. CONTROL=1 omits the constraint.
# EXPECTED: the index stays deferred until the table is loaded.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

constraint='ALTER TABLE bill ADD CHECK (total > 0) NOT VALID;'; [ "${CONTROL:-}" = 1 ] && constraint=
create_cluster --set copy.chunk_size=64KiB --set copy.rate=100KB --set copy.round_duration=1s <<SQL
CREATE TABLE bill (id int PRIMARY KEY, total int, note text);
CREATE INDEX by_total ON bill (total);
INSERT INTO bill SELECT n, n, repeat('x', 1000) FROM generate_series(1, 20000) n;
$constraint
SQL
capture_lagproof start; [ $command_status = 0 ] || fail_setup "start exited with status $command_status"
wait_until 60 is_sql_result t cloud-a dsn "SELECT count(*) > 0 FROM bill" || fail_setup "cloud-a loaded no row"
require_sql onprem dsn "ALTER TABLE bill RENAME total TO amount"
wait_until 60 is_sql_result t cloud-a dsn "SELECT count(amount) < 20000 FROM bill" || fail_setup "cloud-a did not replay the rename while it loaded"
is_sql_result t cloud-a dsn "SELECT to_regclass('by_total') IS NULL" || report_fault_exists "the rename built index by_total of the loading table"
report_fault_gone "index by_total is still deferred"
