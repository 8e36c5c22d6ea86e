#!/bin/bash
# After start, an ordinary owner revokes DELETE from itself on a table whose check calls a function, and inserts a row.
# CONTROL=1 omits the REVOKE.
# EXPECTED: the REVOKE is refused, or later writes to other tables still reach the replicas.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE payment (id int PRIMARY KEY);
CREATE ROLE depot LOGIN PASSWORD 'secret';
CREATE SCHEMA depot AUTHORIZATION depot;
SET ROLE depot;
CREATE FUNCTION depot.is_positive(value int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN value > 0; END $$;
CREATE TABLE depot.parcel (id int PRIMARY KEY, weight int CHECK (depot.is_positive(weight)));
SQL
start_migration
owner_dsn=$(get_role_endpoint onprem gateway depot secret)
if [ "${CONTROL:-}" != 1 ]; then
  ddl_output=$(run_sql_at "$owner_dsn" 'REVOKE DELETE ON depot.parcel FROM depot') || has_text lagproof "$ddl_output" || fail_setup "$ddl_output"
fi
run_sql_at "$owner_dsn" 'INSERT INTO depot.parcel VALUES (1, 5)' || fail_setup "the owner cannot insert"
require_sql onprem gateway 'INSERT INTO payment VALUES (1)'
has_payment() { is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment'; }
has_payment_or_error() { has_payment || finding=$(get_status_findings | grep -m 1 'apply: .*parcel'); }
wait_until 60 has_payment_or_error || fail_setup "cloud-b lacks the row, and status has no apply error: $(get_status_findings)"
wait_until 10 has_payment && report_fault_gone "replication continues"
report_fault_exists "an acknowledged write to another table does not reach cloud-b:$finding"
