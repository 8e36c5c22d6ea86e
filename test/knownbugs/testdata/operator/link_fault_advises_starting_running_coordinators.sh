#!/bin/bash
# Delays the links into cloud-a by 20 s and partitions cloud-b. The coordinator loses its quorum, although every node runs.
# EXPECTED: the blocker about the quorum does not offer starting nodes as its only remedy. CONTROL=1 only partitions cloud-b.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
[ "${CONTROL:-}" = 1 ] || inject_fault delay cloud-a 20s
inject_fault partition cloud-b
has_quorum_value() { status_json=$(get_status_json); [ "$(jq .has_quorum <<<"$status_json")" = "$1" ]; }
expected_quorum=false; [ "${CONTROL:-}" = 1 ] && expected_quorum=true
wait_until 25 has_quorum_value $expected_quorum || fail_setup "has_quorum did not become $expected_quorum"
inject_fault heal
jq -r '.blockers[]?' <<<"$status_json" | tee blockers.txt
blocker=$(grep -i 'quorum.*start' blockers.txt | grep -viE 'link|network|connect|reach') &&
  report_fault_exists "every coordinator node runs, but status says: $blocker"
report_fault_gone "no blocker offers starting coordinator nodes as its only remedy"
