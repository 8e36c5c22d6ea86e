#!/bin/bash
# Three defaults limit a sequence: lpad directly around nextval('name'::text), a cast to smallint directly around nextval,
# and a constant prefix inside a cast to varchar(10). The primary site is lost, and cloud-a is promoted.
# EXPECTED: inserts succeed with distinct codes. CONTROL=1 gives each sequence a MAXVALUE.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

limit_sql=; [ "${CONTROL:-}" = 1 ] && limit_sql='MAXVALUE 32767'
create_cluster <<SQL
CREATE SEQUENCE padded_code $limit_sql; CREATE SEQUENCE small_code $limit_sql; CREATE SEQUENCE prefixed_code $limit_sql;
CREATE TABLE padded (code text DEFAULT lpad(nextval('padded_code'::text)::text, 6, '0'));
CREATE TABLE small (code text DEFAULT 'N' || nextval('small_code')::smallint);
CREATE TABLE prefixed (code text DEFAULT ('INV-' || nextval('prefixed_code'))::varchar(10));
INSERT INTO padded DEFAULT VALUES; INSERT INTO small DEFAULT VALUES; INSERT INTO prefixed DEFAULT VALUES;
SQL
start_migration
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
capture_lagproof promote --to cloud-a --accept-data-loss --timeout 60s
[ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
faults=
for table in padded small prefixed; do
  codes=$(run_sql cloud-a gateway "INSERT INTO $table SELECT FROM generate_series(1, 2) RETURNING code") ||
    has_text 'out of range' "$codes" || fail_setup "$codes"
  [ "$(sort -u <<<"$codes" | wc -l)" = 2 ] || faults+=" $table: $codes;"
done
[ -z "$faults" ] && report_fault_gone "every insert gets its own code"
report_fault_exists "promote exits with 0, and codes then repeat or inserts fail:$faults"
