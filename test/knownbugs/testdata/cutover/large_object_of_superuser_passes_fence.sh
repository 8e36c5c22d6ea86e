#!/bin/bash
# A superuser creates a large object on a replica. CONTROL=1 uses an ordinary role.
# EXPECTED: the write is refused, or it reaches the primary.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

attribute=SUPERUSER; [ "${CONTROL:-}" = 1 ] && attribute=NOSUPERUSER
create_cluster <<SQL
CREATE ROLE billing LOGIN $attribute PASSWORD 'secret';
CREATE TABLE document (id int PRIMARY KEY);
SQL
start_migration
wait_until 30 is_sql_result t cloud-a dsn 'SELECT count(*) > 0 FROM lagproof.revoked_grant' || fail_setup "the replica has revoked no grant"
if ! write_output=$(run_sql_at "$(get_role_endpoint cloud-a dsn billing secret)" "SELECT lo_from_bytea(424242, 'signed delivery note')"); then
  has_text 'lagproof|read-only|permission' "$write_output" || fail_setup "the write failed for an unrelated reason: $write_output"
  report_fault_gone "the write was refused: $write_output"
fi
wait_until 60 is_sql_result 424242 cloud-a dsn 'SELECT object_id FROM lagproof.replaced_large_object' || fail_setup "the replica did not save the object"
is_sql_result 1 onprem dsn 'SELECT count(*) FROM pg_largeobject_metadata' && report_fault_gone "the write reached the primary"
report_fault_exists "the write was acknowledged, and is only in the replica's lagproof.replaced_large_object"
