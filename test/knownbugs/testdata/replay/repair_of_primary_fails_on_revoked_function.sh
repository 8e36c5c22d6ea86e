#!/bin/bash
# A table's owner loses EXECUTE on the function of a check, and the primary then loses a page of that table. The operator runs the advised
# `repair --from cloud-a`. CONTROL=1 omits the REVOKE.
# EXPECTED: the repair restores the row.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE depot;
CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
CREATE TABLE parcel (id int PRIMARY KEY CHECK (is_positive(id))); INSERT INTO parcel VALUES (1); ALTER TABLE parcel OWNER TO depot;
SQL
start_migration
[ "${CONTROL:-}" = 1 ] || require_sql onprem gateway 'REVOKE EXECUTE ON FUNCTION is_positive FROM PUBLIC'
require_sql onprem dsn 'VACUUM FREEZE'
sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
stop_database_for_damage onprem parcel
zero_page "$relation_file" 0
inject_fault start onprem-0 --only database
wait_until 60 is_sql_result 0 onprem gateway 'SELECT count(*) FROM parcel' || fail_setup "the row is not lost"
has_damage() { run_lagproof scrub --site onprem >/dev/null; [ $? = 1 ]; }
wait_until 40 has_damage || fail_setup "the scrub found no damage"
is_decided() {
  capture_lagproof repair --from cloud-a --timeout 10s
  has_text 'permission denied|42501' "$command_output" || is_sql_result 1 onprem dsn 'SELECT count(*) FROM parcel'
}
wait_until 60 is_decided || fail_setup "repair exits with status $command_status: $command_output"
is_sql_result 1 onprem dsn 'SELECT count(*) FROM parcel' && report_fault_gone "the row is restored"
report_fault_exists "the primary still lacks the row: $command_output"
