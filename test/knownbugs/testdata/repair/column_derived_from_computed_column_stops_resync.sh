#!/bin/bash
# After a failover, the gap adds a column with DEFAULT gen_random_uuid(), and a second ALTER TABLE computes another column from it.
# The WAL is kept. CONTROL=1 computes that column from id.
# EXPECTED: nothing is damaged, so the resync ends without an operator, and every copy has the primary's rows.
source "$(dirname "$0")/../lib/gap_steps.sh" || exit 2

gap_statements="ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE invoice ALTER note TYPE text USING note || token::text;"
[ "${CONTROL:-}" = 1 ] && gap_statements="ALTER TABLE invoice ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE invoice ALTER note TYPE text USING note || id::text;"
create_cluster --postgres-setting wal_keep_size=128MB <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, note text, amount int);
INSERT INTO invoice SELECT n, 'amount=1000;invoice=' || n || ';', n FROM generate_series(1, 300) n;
SQL
start_migration_with_durable_index
stop_primary_nodes
write_gap_after_failover "$gap_statements"
start_primary_nodes
report_resync_outcome
