#!/bin/bash
# A client that connects directly to the primary runs EXPLAIN ANALYZE CREATE TABLE AS. CONTROL=1 omits EXPLAIN ANALYZE.
# EXPECTED: the statement is refused, or the table and its rows reach every replica.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE billing LOGIN PASSWORD 'secret';
GRANT CREATE ON SCHEMA public TO billing;
CREATE TABLE invoice (id int PRIMARY KEY);
SQL
start_migration
prefix='EXPLAIN ANALYZE'; [ "${CONTROL:-}" = 1 ] && prefix=
if ! write_output=$(run_sql_at "$(get_role_endpoint onprem dsn billing secret)" 'SET lagproof.epoch = 1' "$prefix CREATE TABLE summary AS SELECT generate_series(1, 10) AS id"); then
  has_text 'EXPLAIN' "$write_output" || fail_setup "the statement failed for an unrelated reason: $write_output"
  report_fault_gone "the statement was refused: $write_output"
fi
# A replica that has this later row has applied everything before it.
require_sql onprem gateway 'INSERT INTO invoice VALUES (1)'
lacking_sites=
for site in cloud-a cloud-b cloud-c; do
  wait_until 60 is_sql_result 1 $site dsn 'SELECT count(*) FROM invoice' || fail_setup "a later row did not reach $site"
  wait_until 3 is_sql_result 10 $site dsn 'SELECT count(*) FROM summary' || lacking_sites+=" $site"
done
[ -z "$lacking_sites" ] || report_fault_exists "the statement was acknowledged, and its rows are absent at$lacking_sites, which have applied a later write"
report_fault_gone "the rows reached every replica"
