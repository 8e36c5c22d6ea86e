#!/bin/bash
# A client of the gateway writes, sets synchronous_commit = off and commits. The primary then fails over. The log stores are down and the
# WAL writer is stopped, so that nothing else flushes that commit. CONTROL=1 leaves the setting alone.
# EXPECTED: the commit is not acknowledged, or it survives.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

commit_level=off; [ "${CONTROL:-}" = 1 ] && commit_level=on
create_cluster --postgres-setting autovacuum=off <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'INSERT INTO payment VALUES (0)'
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
require_backend onprem "backend_type = 'walwriter'"
kill -STOP "$backend_pid"
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem gateway)" \
  -c "BEGIN; INSERT INTO payment VALUES (1); SET LOCAL synchronous_commit = $commit_level; COMMIT"
commit_status=$?
kill -KILL "$backend_pid"
[ $commit_status = 0 ] || report_fault_gone "the commit was not acknowledged"
inject_fault kill onprem-0 --only database
inject_fault failover onprem-0 --only database
require_sql onprem dsn 'SELECT count(*) FROM payment WHERE id = 1'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived"
report_fault_exists "the gateway acknowledged the row, and the promoted standby lacks it"
