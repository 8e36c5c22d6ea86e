#!/bin/bash
# A failover loses the agent's disk. The gap updates one row of a table that has been rewritten before; one transaction then widens a
# column and creates another table. The WAL is kept. CONTROL=1 commits each statement.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; BEGIN; ALTER TABLE invoice ALTER amount TYPE bigint; CREATE TABLE payment (id int PRIMARY KEY); COMMIT;"
[ "${CONTROL:-}" = 1 ] && gap_statements="UPDATE invoice SET amount = -1 WHERE id = 3; ALTER TABLE invoice ALTER amount TYPE bigint; CREATE TABLE payment (id int PRIMARY KEY);"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
VACUUM FULL invoice;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_after_failover "$gap_statements"
inject_fault wipe onprem-0 --only process
start_primary_nodes
report_resync_outcome
