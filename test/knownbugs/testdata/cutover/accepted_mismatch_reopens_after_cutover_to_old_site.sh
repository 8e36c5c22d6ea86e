#!/bin/bash
# The primary has an `overwritten` mismatch, its site is lost, and cloud-a is promoted. The old site rejoins, the operator runs
# `repair --accept-overwritten`, which closes every mismatch, and cuts over to the old site. CONTROL=1 accepts before the site is lost.
# EXPECTED: the accepted mismatch stays closed, and a rollback to cloud-a is possible.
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
has_backup_count() { is_sql_result "$2" "$1" dsn "SELECT count(*) FROM lagproof.mismatch_backup"; }
for site in cloud-a cloud-b; do wait_until 60 has_backup_count $site 1 || fail_setup "$site did not save the mismatch"; done
if [ "${CONTROL:-}" = 1 ]; then
  capture_lagproof repair --accept-overwritten
  for site in cloud-a cloud-b; do wait_until 60 has_backup_count $site 0 || fail_setup "$site did not learn of the acceptance"; done
fi
require_match
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
is_promotion_possible() { has_text "nothing was changed" "$(run_lagproof promote --to cloud-a)"; }
wait_until 60 is_promotion_possible || fail_setup "the promotion did not become possible"
run_lagproof promote --to cloud-a --accept-data-loss --timeout 60s >promote.log || fail_setup "promote: $(tail -n 2 promote.log)"
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault start $node; done
has_rejoined() { get_status_json | jq -e '[.shards[0].copies[] | select(.state == "streaming")] | length == 4' >/dev/null; }
wait_until 60 has_rejoined || fail_setup "onprem did not rejoin"
require_match
has_old_mismatch() { has_text "onprem.*id=500" "$(run_lagproof mismatches)"; }
wait_until 60 has_old_mismatch || fail_setup "the history of onprem was not imported"
capture_lagproof repair --accept-overwritten
has_open_mismatch open && fail_setup "the acceptance left the mismatch open"
capture_lagproof cutover --to onprem --timeout 60s
[ $command_status = 0 ] || fail_setup "cutover exited with status $command_status"
wait_until 30 has_open_mismatch open || report_fault_gone "the accepted mismatch is closed"
capture_lagproof mismatches
capture_lagproof cutover --to cloud-a --dry-run --timeout 3s
report_fault_exists "the accepted mismatch is open again; a dry run of the rollback exits with status $command_status"
