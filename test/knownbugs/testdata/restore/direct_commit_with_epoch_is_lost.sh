#!/bin/bash
# The synchronous standby is down. A direct client that stamps its writes with lagproof.epoch has synchronous_commit = local, and
# inserts a row. The site then fails over. CONTROL=1 sets no epoch.
# EXPECTED: the commit is not acknowledged, or its row survives (P1).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

epoch=1; [ "${CONTROL:-}" = 1 ] && epoch=
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'SELECT 1'
inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c "SET lagproof.epoch = '$epoch'" -c 'SET synchronous_commit = local' \
  -c 'INSERT INTO payment VALUES (1)'
case $? in
  0) ;;
  124) report_fault_gone "the commit waits for the standby" ;;
  *) fail_setup "the insert failed" ;;
esac
fail_over_without_last_commits
require_sql onprem gateway 'SELECT count(*) FROM payment'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived the failover"
report_fault_exists "the primary acknowledged the commit, and the failover lost its row"
