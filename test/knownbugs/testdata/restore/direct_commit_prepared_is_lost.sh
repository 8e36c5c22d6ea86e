#!/bin/bash
# A direct client has synchronous_commit = local for its whole session, and prepares a transaction. The synchronous standby goes down,
# the client runs COMMIT PREPARED, and the site fails over. CONTROL=1 has synchronous_commit = on.
# EXPECTED: the commit is not acknowledged, or its row is visible after the failover (P1).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

setting_sql='SET synchronous_commit = local'; [ "${CONTROL:-}" = 1 ] && setting_sql='SET synchronous_commit = on'
create_cluster --postgres-setting max_prepared_transactions=10 <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem dsn "$setting_sql" BEGIN 'INSERT INTO payment VALUES (1)' "PREPARE TRANSACTION 'payment'"
inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c "$setting_sql" -c "COMMIT PREPARED 'payment'"
case $? in
  0) ;;
  124) report_fault_gone "the commit waits for the standby" ;;
  *) fail_setup "COMMIT PREPARED failed" ;;
esac
fail_over_without_last_commits
require_sql onprem gateway 'SELECT count(*) FROM payment'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived the failover"
report_fault_exists "the primary acknowledged COMMIT PREPARED, and after the failover its row is missing;" \
  "prepared transactions: $(run_sql onprem dsn 'SELECT count(*) FROM pg_prepared_xacts')"
