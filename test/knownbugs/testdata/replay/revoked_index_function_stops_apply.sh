#!/bin/bash
# After start, a table's owner loses EXECUTE on the SECURITY DEFINER function that its index calls, and another role inserts a row.
# CONTROL=1 omits the REVOKE.
# EXPECTED: the REVOKE is refused, or later writes to other tables still reach the replicas.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE payment (id int PRIMARY KEY);
CREATE ROLE depot;
CREATE FUNCTION is_positive(value int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $$ BEGIN RETURN value > 0; END $$;
CREATE TABLE parcel (id int PRIMARY KEY, weight int); CREATE INDEX ON parcel (is_positive(weight));
ALTER TABLE parcel OWNER TO depot;
SQL
start_migration
if [ "${CONTROL:-}" != 1 ]; then
  ddl_output=$(run_sql onprem gateway 'REVOKE EXECUTE ON FUNCTION is_positive FROM PUBLIC') || has_text lagproof "$ddl_output" || fail_setup "$ddl_output"
fi
require_sql onprem gateway 'INSERT INTO parcel VALUES (1, 5)' 'INSERT INTO payment VALUES (1)'
has_payment() { is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment'; }
has_payment_or_error() { has_payment || finding=$(get_status_findings | grep -m 1 'apply: .*parcel'); }
wait_until 60 has_payment_or_error || fail_setup "cloud-b lacks the row, and status has no apply error: $(get_status_findings)"
wait_until 10 has_payment && report_fault_gone "replication continues"
report_fault_exists "an acknowledged write to another table does not reach cloud-b:$finding"
