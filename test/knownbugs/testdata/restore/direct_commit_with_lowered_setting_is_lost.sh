#!/bin/bash
# The synchronous standby is down. A direct client inserts a row, sets synchronous_commit = local, and commits. The site then fails over.
# CONTROL=1 changes the setting before the insert.
# EXPECTED: the commit is not acknowledged, or its row survives.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

insert_sql='INSERT INTO payment VALUES (1)' setting_sql='SET LOCAL synchronous_commit = local'
statements="$insert_sql; $setting_sql"; [ "${CONTROL:-}" = 1 ] && statements="$setting_sql; $insert_sql"
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'SELECT 1'
inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c "BEGIN; $statements; COMMIT"
case $? in
  0) ;;
  124) report_fault_gone "the commit waits for the standby" ;;
  *) fail_setup "the transaction failed" ;;
esac
fail_over_without_last_commits
require_sql onprem gateway 'SELECT count(*) FROM payment'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived the failover"
report_fault_exists "the primary acknowledged the commit, and the failover lost its row"
