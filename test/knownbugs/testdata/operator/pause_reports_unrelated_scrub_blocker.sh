#!/bin/bash
# Runs `lagproof pause` on a migration that is ready for a cutover, and reads the blockers of status for 4 s.
# EXPECTED: no blocker tells the operator to wait for a scrub or to add a standby. CONTROL=1 does not pause.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1);'
start_migration
[ "${CONTROL:-}" = 1 ] || run_lagproof pause || fail_setup "pause failed"
has_unrelated_blocker() {
  status_json=$(get_status_json)
  jq -e .phase <<<"$status_json" >/dev/null || fail_setup "status printed no JSON"
  blocker=$(jq -r '.blockers[]?' <<<"$status_json" | grep -E -m 1 'scrub has not examined|no synchronous standby')
}
wait_until 4 has_unrelated_blocker && report_fault_exists "after pause, a blocker says: $blocker"
report_fault_gone "the blockers are $(jq -c .blockers <<<"$status_json")"
