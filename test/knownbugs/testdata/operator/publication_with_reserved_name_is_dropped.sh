#!/bin/bash
# During the migration, the application creates a publication named lagproof_2027. CONTROL=1 names it billing_2027.
# EXPECTED: the name is refused, or the publication still exists after uninstall.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

name=lagproof_2027; [ "${CONTROL:-}" = 1 ] && name=billing_2027
create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
output=$(run_sql onprem gateway "CREATE PUBLICATION $name FOR TABLE invoice") || {
  has_text "$name" "$output" && report_fault_gone "the name is refused"
  fail_setup "$output"
}
require_match
capture_lagproof uninstall
[ $command_status = 0 ] || fail_setup "uninstall exited with status $command_status"
require_sql onprem dsn "SELECT count(*) FROM pg_publication WHERE pubname = '$name'"
[ "$sql_output" = 1 ] && report_fault_gone "the publication exists"
report_fault_exists "uninstall has dropped the application's publication"
