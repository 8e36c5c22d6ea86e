#!/bin/bash
# On the source, lagproof's role has the four documented grants and is no superuser. A client writes, makes the rest of its
# transaction read-only, and then runs SET CONSTRAINTS ALL IMMEDIATE. CONTROL=1 leaves the last statement out.
# EXPECTED: the transaction commits, as it does without lagproof.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE billing;
CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE billing;
CREATE TABLE account (id int PRIMARY KEY);
ALTER TABLE account OWNER TO billing;
ALTER ROLE lagproof NOSUPERUSER;
GRANT CREATE, TEMP ON DATABASE app TO lagproof;
GRANT SET ON PARAMETER session_replication_role TO lagproof;
GRANT pg_read_all_stats, billing TO lagproof;
SQL
capture_lagproof start >/dev/null
[ $command_status = 0 ] || fail_setup "start exited with status $command_status"
constraints_sql='SET CONSTRAINTS ALL IMMEDIATE'; [ "${CONTROL:-}" = 1 ] && constraints_sql='SELECT'
output=$(run_sql_at "$(get_role_endpoint onprem dsn clerk secret)" BEGIN 'INSERT INTO account VALUES (1)' 'SET TRANSACTION READ ONLY' "$constraints_sql" COMMIT) &&
  report_fault_gone "the commit succeeds"
has_text 'read-only transaction' "$output" || fail_setup "$output"
report_fault_exists "the transaction fails: $output"
