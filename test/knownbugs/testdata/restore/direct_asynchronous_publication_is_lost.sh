#!/bin/bash
# While both log stores and the standby are down, a client that connects directly to the primary creates a publication, which is
# not replicated, and then sets synchronous_commit = local before its commit. The site then fails over.
# CONTROL=1 also adds a column in that transaction.
# EXPECTED: the commit is not acknowledged, the publication survives, or status reports a possible loss (P1).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

ddl_sql='CREATE PUBLICATION reporting FOR TABLE payment'
[ "${CONTROL:-}" = 1 ] && ddl_sql+='; ALTER TABLE payment ADD note text'
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'SELECT 1'
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c BEGIN -c "$ddl_sql" -c 'SET LOCAL synchronous_commit = local' -c COMMIT
case $? in
  0) ;;
  124) require_backend onprem "wait_event = 'SyncRep' AND query = 'COMMIT'"; report_fault_gone "the commit waits for the standby" ;;
  *) fail_setup "the transaction failed" ;;
esac
inject_fault kill onprem-0 --only database
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0 --only database
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
capture_lagproof verify --timeout 60s
require_sql onprem dsn "SELECT count(*) FROM pg_publication WHERE pubname = 'reporting'"
[ "$sql_output" = 1 ] && report_fault_gone "the publication survived"
status_findings=$(get_status_findings); echo "$status_findings"
has_text 'lost|lacks' "$status_findings" && report_fault_gone "status reports the loss"
report_fault_exists "the primary acknowledged the DDL and now lacks the publication, status names no loss, and verify exits with status $command_status"
