#!/bin/bash
# The application reads a twentieth of a secondary index, with shared_buffers = 16MB. CONTROL=1 reads through the key instead.
# EXPECTED: the first such read after the cutover finds at least 90% of its pages in shared buffers.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

column=code; [ "${CONTROL:-}" = 1 ] && column=id
create_cluster --postgres-setting shared_buffers=16MB <<'SQL'
CREATE TABLE ticket (id text PRIMARY KEY, code text UNIQUE);
INSERT INTO ticket SELECT lpad(n::text, 200, '0'), lpad(n::text, 200, '0') FROM generate_series(1, 100000) n;
VACUUM ANALYZE;
SQL
# measure_hits sets hit_percentage for one read on the primary.
measure_hits() {
  require_sql onprem gateway "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON)
    SELECT min(id || code) FROM ticket WHERE $column BETWEEN lpad('30000', 200, '0') AND lpad('35000', 200, '0')"
  hit_percentage=$(jq -e '.[0].Plan | 100 * ."Shared Hit Blocks" / (."Shared Hit Blocks" + ."Shared Read Blocks") | floor' <<<"$sql_output") ||
    fail_setup "EXPLAIN: $sql_output"
}
start_migration
for _ in 1 2 3 4 5 6; do
  require_sql cloud-a dsn "SELECT max(id) FROM ticket WHERE ctid > '(3000,0)' AND ctid < '(6000,0)' AND code <> ''"
  measure_hits
done
capture_lagproof cutover --to cloud-a --timeout 1m; [ $command_status = 0 ] || fail_setup "cutover exited with status $command_status"
measure_hits
[ "$hit_percentage" -ge 90 ] || report_fault_exists "$hit_percentage% of the pages are in shared buffers after the cutover"
report_fault_gone "$hit_percentage% of the pages are in shared buffers after the cutover"
