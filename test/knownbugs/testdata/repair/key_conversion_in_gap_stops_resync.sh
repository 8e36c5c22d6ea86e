#!/bin/bash
# A failover loses the slot. The gap before it updates one row and converts the key from int to numeric(12, 2), which prints 3 as 3.00. The WAL is kept.
# CONTROL=1 converts the key to bigint.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ALTER id TYPE numeric(12, 2);"
[ "${CONTROL:-}" = 1 ] && gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ALTER id TYPE bigint;"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$gap_statements"
start_primary_nodes
report_resync_outcome
