#!/bin/bash
# One ALTER TABLE adds a column and a unique constraint on a long value, which fits with the primary's pglz but not with the replicas' LZ4.
# EXPECTED: the replicas keep serving reads without an operator. CONTROL=1 adds no column.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

statement='ALTER TABLE route ADD CONSTRAINT route_stops UNIQUE (stops)'
[ "${CONTROL:-}" = 1 ] || statement+=", ADD note text"
create_cluster <<'SQL'
CREATE TABLE payment (id int PRIMARY KEY);
CREATE TABLE route (id int PRIMARY KEY, stops text);
INSERT INTO route SELECT 1, string_agg('depot-' || left(md5(i::text), 2) || '/dock;', '' ORDER BY i) FROM generate_series(1, 1000) i;
SQL
start_migration
require_sql onprem gateway "$statement; INSERT INTO payment VALUES (1)"
wait_until 30 is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment' || fail_setup "the transaction did not reach cloud-b"
wait_until 20 is_sql_result 1 cloud-b read_gateway 'SELECT count(*) FROM payment' && report_fault_gone "cloud-b serves reads"
report_fault_exists "a read at cloud-b gives: $(run_sql cloud-b read_gateway 'SELECT count(*) FROM payment' | head -n 1)"
