#!/bin/bash
# While the synchronous standby is down, a direct session with synchronous_commit = local revokes a login and moves a sequence.
# Neither statement fires a trigger. The site then fails over. CONTROL=1 has synchronous_commit = on.
# EXPECTED: the commit is not acknowledged, or both changes survive the failover (P1).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

setting_sql='SET synchronous_commit = local'; [ "${CONTROL:-}" = 1 ] && setting_sql='SET synchronous_commit = on'
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY); CREATE SEQUENCE receipt_number; CREATE ROLE contractor LOGIN;'
start_migration
require_sql onprem gateway 'SELECT 1'
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c "$setting_sql" \
  -c "ALTER ROLE contractor NOLOGIN; SELECT setval('receipt_number', 1000000000)"
case $? in
  0) ;;
  124) report_fault_gone "the commit waits for the standby" ;;
  *) fail_setup "the transaction failed" ;;
esac
inject_fault kill onprem-0 --only database
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0 --only database
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
wait_until 60 is_sql_result f onprem gateway "SELECT pg_is_in_recovery()" || fail_setup "the gateway serves no query after the failover"
require_sql onprem gateway "SELECT rolcanlogin, last_value >= 1000000000 FROM pg_roles, receipt_number WHERE rolname = 'contractor'"
[ "$sql_output" = 'f|t' ] && report_fault_gone "both changes survived the failover"
report_fault_exists "the primary acknowledged both changes; after the failover (can log in|sequence has moved) is $sql_output"
