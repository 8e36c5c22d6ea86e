#!/bin/bash
# The primary has an `overwritten` mismatch. The operator accepts it while cloud-b is cut off. The primary's site is then lost, the link returns,
# and cloud-a is promoted. CONTROL=1 leaves the link up.
# EXPECTED: the accepted mismatch stays closed; cloud-a has learned of the acceptance.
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
require_match
[ "${CONTROL:-}" = 1 ] || inject_fault partition cloud-b
capture_lagproof repair --accept-overwritten --timeout 10s
has_open_mismatch open && fail_setup "the acceptance left the mismatch open"
wait_until 60 has_backup_count cloud-a 0 || fail_setup "cloud-a did not learn of the acceptance"
[ "${CONTROL:-}" != 1 ] || wait_until 60 has_backup_count cloud-b 0 || fail_setup "cloud-b did not learn of the acceptance"
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
inject_fault heal
is_promotion_possible() { has_text "nothing was changed" "$(run_lagproof promote --to cloud-a)"; }
wait_until 60 is_promotion_possible || fail_setup "the promotion did not become possible"
run_lagproof promote --to cloud-a --accept-data-loss --timeout 60s >promote.log || fail_setup "promote: $(tail -n 2 promote.log)"
wait_until 30 has_open_mismatch open || report_fault_gone "the accepted mismatch is closed"
report_fault_exists "the promotion opened the accepted mismatch again"
