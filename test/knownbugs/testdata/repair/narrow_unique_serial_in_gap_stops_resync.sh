#!/bin/bash
# A failover loses the slot. The gap inserts a row, and adds a unique serial column that takes only numbers up to 999.
# Nothing is damaged, and the WAL is kept. CONTROL=1 leaves out the insert.
# EXPECTED: the resync ends without an operator.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

insert_sql="INSERT INTO invoice VALUES (101, 'new');"
[ "${CONTROL:-}" = 1 ] && insert_sql=
create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text);
INSERT INTO invoice SELECT n, 'invoice ' || n FROM generate_series(1, 100) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$insert_sql ALTER TABLE invoice ADD number serial UNIQUE CHECK (number BETWEEN 1 AND 999);"
start_primary_nodes
report_resync_outcome
