#!/bin/bash
# After start, the owner of a table with a check function loses USAGE on its schema. CONTROL=1 omits the REVOKE.
# EXPECTED: a scrub completes.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE depot;
CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
CREATE TABLE parcel (id int PRIMARY KEY CHECK (is_positive(id))); INSERT INTO parcel VALUES (1); ALTER TABLE parcel OWNER TO depot;
SQL
start_migration
[ "${CONTROL:-}" = 1 ] || require_sql onprem gateway 'REVOKE ALL ON SCHEMA public FROM PUBLIC'
capture_lagproof scrub --timeout 15s
[ $command_status = 0 ] && report_fault_gone "the scrub completed"
finding=$(get_status_findings | grep -m 1 'scrub: .*parcel') || fail_setup "status names no error of the scrub: $command_output"
report_fault_exists "the scrub stops:$finding"
