#!/bin/bash
# A scrub finds a damaged row of the primary, whose agent then stops. The application updates that row, the mirror delivers the update,
# and the site is lost. CONTROL=1 keeps the agent running until it has compared the copies.
# EXPECTED: after the promotion, a mismatch is open until an operator accepts the damaged row, which every copy now has.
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
has_preserved_row() { is_sql_result t "$1" dsn "SELECT count(*) > 0 FROM lagproof.quarantine WHERE reason = 'preserved'"; }
wait_until 30 has_preserved_row cloud-a || fail_setup "scrub did not find the damaged row"
[ "${CONTROL:-}" = 1 ] || inject_fault kill onprem-0 --only process
require_sql onprem dsn "UPDATE invoice SET is_paid = true WHERE id = 500"
for site in cloud-a cloud-b cloud-c; do
  wait_until 60 is_sql_result 'amount=9000;invoice=500;' $site dsn 'SELECT note FROM invoice WHERE id = 500' || fail_setup "the update did not reach $site"
done
[ "${CONTROL:-}" != 1 ] || wait_until 60 is_sql_result 1 cloud-a dsn 'SELECT count(*) FROM lagproof.mismatch_backup' || fail_setup "cloud-a did not save the mismatch"
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
is_promotion_possible() { has_text "nothing was changed" "$(run_lagproof promote --to cloud-a)"; }
wait_until 60 is_promotion_possible || fail_setup "the promotion did not become possible"
run_lagproof promote --to cloud-a --accept-data-loss --timeout 60s >promote.log || fail_setup "promote: $(tail -n 2 promote.log)"
require_match
wait_until 5 has_open_mismatch open && report_fault_gone "the mismatch is open"
report_fault_exists "every copy has the damaged row, and no mismatch is open; $(grep -c preserved promote.log) warnings of promote name preserved rows"
