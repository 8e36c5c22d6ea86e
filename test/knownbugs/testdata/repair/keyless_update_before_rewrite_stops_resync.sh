#!/bin/bash
# A failover loses the slot. The gap before it updates one row of a table without a key, and then widens a column. The WAL is kept.
# CONTROL=1 updates the row after the rewrite.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ALTER amount TYPE bigint;"
[ "${CONTROL:-}" = 1 ] && gap_statements="ALTER TABLE invoice ALTER amount TYPE bigint; UPDATE invoice SET amount = -1 WHERE id = 3;"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$gap_statements"
start_primary_nodes
report_resync_outcome
