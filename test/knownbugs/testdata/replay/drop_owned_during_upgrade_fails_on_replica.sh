#!/bin/bash
# A rolling upgrade from fe3df62 has reached a replica's agent, but not the primary's. A role is removed with DROP OWNED, which drops its table.
# EXPECTED: the upgraded replica drops the table too. CONTROL=1 upgrades no node. PREVIOUS_BINARY names the binary of fe3df62.
previous_binary=$(realpath "${PREVIOUS_BINARY:?}")
source "$(dirname "$0")/../lib/local_cluster.sh"

new_binary=$lagproof_binary lagproof_binary=$previous_binary
create_cluster <<'SQL'
CREATE ROLE analyst;
CREATE TABLE scratch (id int PRIMARY KEY);
ALTER TABLE scratch OWNER TO analyst;
CREATE TABLE invoice (id int PRIMARY KEY);
SQL
start_migration
if [ "${CONTROL:-0}" != 1 ]; then
  inject_fault restart cloud-a-0 --binary "$new_binary"
  wait_until 30 is_sql_result t cloud-a dsn "SELECT to_regclass('lagproof.discarded_ddl') IS NOT NULL" || fail_setup "cloud-a did not upgrade schema lagproof"
fi
require_sql onprem gateway "DROP OWNED BY analyst" "DROP ROLE analyst" "INSERT INTO invoice VALUES (1)"
wait_until 30 is_sql_result 1 cloud-a dsn "SELECT count(*) FROM invoice" || fail_setup "cloud-a does not apply: $(get_status_findings)"
is_sql_result t cloud-a dsn "SELECT to_regclass('scratch') IS NULL" && report_fault_gone "the replica dropped the table"
report_fault_exists "cloud-a keeps table scratch; retry_failed_ddl leaves $(run_sql cloud-a dsn "SELECT lagproof.retry_failed_ddl()" | tail -n 1) failure: $(run_sql cloud-a dsn "SELECT error FROM lagproof.ddl_failure")"
