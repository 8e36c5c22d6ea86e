#!/bin/bash
# Two transactions of a table owner each create an index on the same two tables, in opposite orders. Each index has an expression with
# a built-in function, and the tables have a check function. PostgreSQL's SHARE locks do not conflict.
# EXPECTED: both commit. CONTROL=1 runs them before start.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE depot; GRANT CREATE ON SCHEMA public TO depot; SET ROLE depot;
CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
CREATE TABLE parcel (id int PRIMARY KEY CHECK (is_positive(id)), code text);
CREATE TABLE letter (id int PRIMARY KEY CHECK (is_positive(id)), code text);
SQL
[ "${CONTROL:-}" = 1 ] || start_migration
create_indexes() {
  run_sql onprem dsn 'SET ROLE depot' BEGIN "CREATE INDEX ON $2 ($1(code))" 'SELECT pg_sleep(3)' "CREATE INDEX ON $3 ($1(code))" COMMIT
}
create_indexes lower parcel letter >first.log & first_pid=$!
create_indexes upper letter parcel >second.log; wait $first_pid
output=$(grep -h ERROR first.log second.log) && report_fault_exists "$output"
report_fault_gone "both transactions committed"
