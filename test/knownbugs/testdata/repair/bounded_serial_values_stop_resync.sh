#!/bin/bash
# A failover loses the slot. The gap inserts a row, adds a serial column, and then converts it to a domain with two bounds.
# Nothing is damaged, and the WAL is kept. CONTROL=1 leaves out the insert.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

insert_sql="INSERT INTO invoice VALUES (101, 'new');"
[ "${CONTROL:-}" = 1 ] && insert_sql=
create_cluster <<'SQL'
CREATE DOMAIN bounded AS int CHECK (VALUE BETWEEN 1 AND 999999);
CREATE TABLE invoice (id int PRIMARY KEY, note text);
INSERT INTO invoice SELECT n, 'invoice ' || n FROM generate_series(1, 100) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_after_failover "$insert_sql ALTER TABLE invoice ADD number serial; ALTER TABLE invoice ALTER number TYPE bounded;"
start_primary_nodes
report_resync_outcome
