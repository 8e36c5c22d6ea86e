#!/bin/bash
# The primary builds an index, and then alters its table more often than a replica's build takes. CONTROL=1 alters another table.
# EXPECTED: the replica completes the index.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE FUNCTION delay(value int) RETURNS int LANGUAGE sql IMMUTABLE SET search_path = public
  AS 'SELECT pg_sleep(3) WHERE value = 1; SELECT value';
CREATE TABLE invoice (id int PRIMARY KEY, padding char(900) DEFAULT '') WITH (fillfactor = 10);
CREATE TABLE customer (LIKE invoice INCLUDING ALL);
INSERT INTO invoice SELECT generate_series(1, 4200);
SQL
start_migration
require_sql onprem gateway 'CREATE INDEX CONCURRENTLY delayed ON invoice (delay(id))'
table=invoice; [ "${CONTROL:-}" = 1 ] && table=customer
for number in $(seq 12); do
  require_sql onprem gateway "ALTER TABLE $table ALTER padding SET DEFAULT '$number'"
  sleep 1
done
wait_until 30 is_sql_result 1 cloud-b dsn "SELECT count(*) FROM pg_attrdef WHERE pg_get_expr(adbin, adrelid) LIKE '''12''%'" ||
  fail_setup "cloud-b lacks the last statement"
is_sql_result t cloud-b dsn "SELECT indisvalid FROM pg_index WHERE indexrelid = 'delayed'::regclass" && report_fault_gone "the index is valid"
report_fault_exists "a build of 3 s has not ended after 12 s"
