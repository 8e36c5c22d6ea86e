#!/bin/bash
# A failover loses the slot. The gap before it deletes a row, adds an identity column and, in a second statement, makes it the primary key. The WAL is kept.
# CONTROL=1 keeps the former key.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="DELETE FROM invoice WHERE id = 4; ALTER TABLE invoice ADD number bigint GENERATED ALWAYS AS IDENTITY; ALTER TABLE invoice DROP CONSTRAINT invoice_pkey, ADD PRIMARY KEY (number);"
[ "${CONTROL:-}" = 1 ] && gap_statements="DELETE FROM invoice WHERE id = 4; ALTER TABLE invoice ADD number bigint GENERATED ALWAYS AS IDENTITY;"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$gap_statements"
start_primary_nodes
report_resync_outcome
