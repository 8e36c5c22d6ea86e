#!/bin/bash
# Copies 40 MB of random bytes. Only the links into cloud-a, whose agent is the relay, are slow, at 1 MB/s. CONTROL=1 slows cloud-c instead.
# EXPECTED: cloud-b, whose links have no limit, has all rows within 20 s.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

slow_site=cloud-a; [ "${CONTROL:-}" = 1 ] && slow_site=cloud-c
create_cluster <<'SQL'
CREATE TABLE photo (id int PRIMARY KEY, content bytea);
INSERT INTO photo SELECT n, (SELECT string_agg(sha512(int4send(n * 300 + part)), '') FROM generate_series(1, 300) part) FROM generate_series(1, 2100) n;
SQL
inject_fault bandwidth $slow_site 1MB --direction in
capture_lagproof start; [ $command_status = 0 ] || fail_setup "start exited with status $command_status"
count_rows() { run_sql cloud-b dsn 'SELECT count(*) FROM photo' | grep -xE '[0-9]+' || echo 0; }
has_any_row() { [ "$(count_rows)" -gt 0 ]; }
has_all_rows() { [ "$(count_rows)" = 2100 ]; }
wait_until 60 has_any_row || fail_setup "cloud-b loaded no row"
wait_until 20 has_all_rows || report_fault_exists "cloud-b has $(count_rows) of 2100 rows 20 s after its first"
report_fault_gone "cloud-b has all rows"
