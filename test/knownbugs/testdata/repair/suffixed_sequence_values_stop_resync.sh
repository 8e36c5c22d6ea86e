#!/bin/bash
# The slot is lost in a failover. The gap inserts a row, adds a unique text column with 8-digit numbers from a sequence, and narrows it to varchar(8).
# EXPECTED: the resync ends without an operator. CONTROL=1 leaves out the change of the type.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

conversion_sql="ALTER TABLE invoice ALTER reference TYPE varchar(8);"
[ "${CONTROL:-}" = 1 ] && conversion_sql=
create_cluster <<'SQL'
CREATE SEQUENCE invoice_reference;
CREATE TABLE invoice (id int PRIMARY KEY, note text);
INSERT INTO invoice SELECT n, 'invoice ' || n FROM generate_series(1, 100) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_after_failover "INSERT INTO invoice VALUES (101, 'new');
  ALTER TABLE invoice ADD reference text UNIQUE DEFAULT lpad(nextval('invoice_reference')::text, 8, '0'); $conversion_sql"
start_primary_nodes
report_resync_outcome
