#!/bin/bash
# Cuts over, and then empties the disks of all coordinator nodes. Every database and agent survives. CONTROL=1 empties only one.
# EXPECTED: audit still lists every earlier entry.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
capture_lagproof cutover --to cloud-a --timeout 60s
[ $command_status = 0 ] || fail_setup "cutover exited with status $command_status"
has_cutover_entry() { has_text cutover_committed "$(run_lagproof audit)"; }
wait_until 15 has_cutover_entry || fail_setup "audit does not list the cutover"
capture_lagproof audit; earlier_output=$command_output
[ $command_status = 0 ] || fail_setup "audit exited with status $command_status"
sites=(onprem cloud-a cloud-b cloud-c); [ "${CONTROL:-}" = 1 ] && sites=(cloud-b)
for site in "${sites[@]}"; do inject_fault wipe "$site-coordinator"; done
for site in "${sites[@]}"; do inject_fault start "$site-coordinator"; done
is_topology_restored() { get_primary_site >/dev/null && run_lagproof audit >/dev/null; }
wait_until 60 is_topology_restored || fail_setup "the coordinators do not answer: $(run_lagproof audit)"
has_earlier_entries() {
  local output; output=$(run_lagproof audit) || return 1
  lost_count=$(comm -23 <(tr -s ' ' <<<"$earlier_output" | sort) <(tr -s ' ' <<<"$output" | sort) | wc -l)
  [ "$lost_count" = 0 ]
}
lost_count=
wait_until 5 has_earlier_entries && report_fault_gone "the audit log is complete"
capture_lagproof audit
[ $command_status = 0 ] && [ -n "$lost_count" ] || fail_setup "audit exited with status $command_status"
report_fault_exists "audit lacks $lost_count of its earlier lines"
