#!/bin/bash
# A failover loses the slot. The gap before it deletes a range of rows from a default partition and creates a partition for that range. The replicas replay
# CREATE TABLE ... PARTITION OF while they still have the rows. The WAL is kept. CONTROL=1 creates a partition for an unused range.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="DELETE FROM invoice WHERE id >= 200; CREATE TABLE invoice_new PARTITION OF invoice FOR VALUES FROM (200) TO (400);"
[ "${CONTROL:-}" = 1 ] && gap_statements="DELETE FROM invoice WHERE id >= 200; CREATE TABLE invoice_new PARTITION OF invoice FOR VALUES FROM (400) TO (600);"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int) PARTITION BY RANGE (id);
CREATE TABLE invoice_default PARTITION OF invoice DEFAULT;
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$gap_statements"
start_primary_nodes
report_resync_outcome
