#!/bin/bash
# The primary validates a constraint and sets a statistics target in one statement, which blocks none of its writes. A lock stands in for the scan of a large table on cloud-b.
# CONTROL=1 builds an index instead.
# EXPECTED: cloud-b applies later writes meanwhile.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE FUNCTION suspend(value int) RETURNS int LANGUAGE sql IMMUTABLE SET search_path = public
  AS 'SELECT pg_advisory_xact_lock_shared(1) WHERE value = 1; SELECT value';
CREATE TABLE invoice (id int PRIMARY KEY, padding char(900) DEFAULT '') WITH (fillfactor = 10);
CREATE TABLE receipt (id int PRIMARY KEY);
INSERT INTO invoice SELECT generate_series(1, 4200);
SQL
start_migration
psql -Xq "$(get_endpoint cloud-b dsn)" -c 'SELECT pg_advisory_lock(1), pg_sleep(25)' >/dev/null 2>&1 &
wait_until 10 is_sql_result 1 cloud-b dsn "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 1" || fail_setup "no lock"
statement='ALTER TABLE invoice VALIDATE CONSTRAINT positive, ALTER padding SET STATISTICS 50'
[ "${CONTROL:-}" = 1 ] && statement='CREATE INDEX CONCURRENTLY ON invoice (suspend(id))'
require_sql onprem gateway 'ALTER TABLE invoice ADD CONSTRAINT positive CHECK (suspend(id) > 0) NOT VALID' "$statement" 'INSERT INTO receipt VALUES (1)'
wait_until 30 is_sql_result 1 cloud-c dsn 'SELECT count(*) FROM receipt' || fail_setup "cloud-c lacks the later write"
wait_until 5 is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM receipt' && report_fault_gone "cloud-b has the later write"
report_fault_exists "cloud-b applies nothing during the validation"
