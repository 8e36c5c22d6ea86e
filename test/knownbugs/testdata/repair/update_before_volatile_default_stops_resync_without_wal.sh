#!/bin/bash
# A failover loses the slot. The gap before it updates one row and adds a column with DEFAULT gen_random_uuid(). Its WAL is removed, as with PostgreSQL's
# default wal_keep_size. CONTROL=1 updates the row after that statement.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid();"
[ "${CONTROL:-}" = 1 ] && gap_statements="ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(); UPDATE invoice SET amount = -1 WHERE id = 3;"
create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_before_failover "$gap_statements"
require_sql onprem dsn 'ALTER SYSTEM SET wal_keep_size = 0' 'SELECT pg_reload_conf()'
for _ in 1 2 3; do require_sql onprem dsn "SELECT pg_logical_emit_message(true, 'test', '')" 'SELECT pg_switch_wal()' CHECKPOINT; done
start_primary_nodes
report_resync_outcome
