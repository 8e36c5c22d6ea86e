#!/bin/bash
# The application updates a damaged row of the primary, so the wrong value reaches every copy and the mismatch stays open as
# `overwritten`. The primary site is then lost, cloud-a is promoted, and the old site returns with its disks intact.
# EXPECTED: the mismatch stays open and blocks a cutover until `repair --accept-overwritten` (docs/repair.md).
# CONTROL=1 restarts the site without a promotion.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, is_paid boolean NOT NULL, note text NOT NULL);
INSERT INTO invoice SELECT n, false, 'amount=1000;invoice=' || n || ';' FROM generate_series(1, 1000) n;
SQL
start_migration
stop_database_for_damage onprem invoice
overwrite_byte "$relation_file" 'amount=1000;invoice=500;' 7 9
inject_fault start onprem-0
has_open_mismatch() { has_text "id=500.*$1" "$(run_lagproof mismatches --open)"; }
run_lagproof scrub >/dev/null
wait_until 30 has_open_mismatch open || fail_setup "scrub did not report the damaged row"
require_sql onprem gateway "UPDATE invoice SET is_paid = true WHERE id = 500"
wait_until 30 has_open_mismatch overwritten || fail_setup "the mismatch did not become overwritten"
sleep 3
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
target_site=cloud-a
if [ "${CONTROL:-}" != 1 ]; then
  target_site=onprem
  capture_lagproof promote --to cloud-a --accept-data-loss --timeout 60s
  [ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
  capture_lagproof mismatches --open
fi
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault start $node; done
has_rejoined() { get_status_json | jq -e '[.shards[0].copies[] | select(.state == "streaming")] | length == 4' >/dev/null; }
wait_until 60 has_rejoined || fail_setup "onprem did not rejoin"
require_match
capture_lagproof mismatches
capture_lagproof status
capture_lagproof cutover --to $target_site --timeout 20s
[[ $command_status == [13] ]] && has_text 'mismatch|diverged|overwritten' "$command_output" && report_fault_gone "cutover is still refused"
[ $command_status = 0 ] || fail_setup "cutover exited with status $command_status"
capture_lagproof mismatches
report_fault_exists "promote and a cutover succeeded without an acceptance; the primary has $(run_sql onprem gateway 'SELECT note FROM invoice WHERE id = 500')"
