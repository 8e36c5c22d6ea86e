#!/bin/bash
# While both log stores and the standby are down, a client that connects directly to the primary writes, sets
# synchronous_commit = local and commits. CONTROL=1 turns schema.guard_direct_commits on.
# EXPECTED: the commit waits for the standby, so that no failover can lose it.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

is_guarded=false; [ "${CONTROL:-}" = 1 ] && is_guarded=true
create_cluster --set schema.guard_direct_commits=$is_guarded <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
inject_fault kill onprem-0-standby --only database
timeout 5 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" \
  -c 'BEGIN; INSERT INTO payment VALUES (1); SET LOCAL synchronous_commit = local; COMMIT'
case $? in
  0) report_fault_exists "the primary acknowledged a row that its standby lacks" ;;
  124) report_fault_gone "the commit waited for the standby" ;;
  *) fail_setup "the transaction failed" ;;
esac
