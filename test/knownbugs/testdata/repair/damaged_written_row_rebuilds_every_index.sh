#!/bin/bash
# The application updates a row after the first scrub, and one byte of it then changes on a replica's disk. CONTROL=1 omits the update.
# EXPECTED: the repair rebuilds no index.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, weight int, note text);
INSERT INTO parcel VALUES (1, 1, 'fragile');
SQL
start_migration
[ "${CONTROL:-}" = 1 ] || require_sql onprem gateway "UPDATE parcel SET note = 'Fragile'"
require_match
note=$(run_sql cloud-b dsn 'SELECT note FROM parcel') file_sql="SELECT pg_relation_filenode('parcel_pkey')"
require_sql cloud-b dsn "$file_sql"; index_file=$sql_output
stop_database_for_damage cloud-b parcel
overwrite_byte "$relation_file" "$note" 1 x
inject_fault start cloud-b-0 --only database
is_repaired() { run_lagproof scrub --site cloud-b >/dev/null; run_lagproof mismatches | grep -q 'repaired at'; }
wait_until 60 is_repaired || fail_setup "the row was not repaired"
is_sql_result "$index_file" cloud-b dsn "$file_sql" && report_fault_gone "the index is the same"
report_fault_exists "the index was rebuilt for one wrong value"
