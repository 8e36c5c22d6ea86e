#!/bin/bash
# An administrator revokes EXECUTE on all functions from PUBLIC. A table's check function calls a second one; neither is SECURITY DEFINER.
# VARIANT=schema revokes USAGE on the schema from PUBLIC instead. A privileged role then writes the table.
# EXPECTED: other tables keep replicating, or the primary refuses the REVOKE. CONTROL=1 revokes nothing.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

statement='REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC'
[ "${VARIANT:-}" = schema ] && statement='REVOKE ALL ON SCHEMA public FROM PUBLIC'
[ "${CONTROL:-}" = 1 ] && statement='SELECT'
create_cluster <<'SQL'
CREATE ROLE depot;
CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
CREATE FUNCTION is_weight(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.is_positive($1); END';
CREATE TABLE parcel (id int PRIMARY KEY, weight int CHECK (is_weight(weight))); ALTER TABLE parcel OWNER TO depot;
CREATE TABLE payment (id int PRIMARY KEY);
SQL
start_migration
output=$(run_sql onprem gateway "$statement") || { has_text lagproof "$output" && report_fault_gone "the primary refused it"; fail_setup "$output"; }
require_sql onprem gateway 'INSERT INTO parcel VALUES (1, 1)' 'INSERT INTO payment VALUES (1)'
wait_until 20 is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment' && report_fault_gone "the payment reached cloud-b"
report_fault_exists "the payment has not reached cloud-b: $(get_status_findings | grep -m 1 apply)"
