#!/bin/bash
# On the source, lagproof's role has the four documented grants and cannot signal the client. The client writes, makes its transaction read-only, and
# calls a LANGUAGE sql function that runs SET CONSTRAINTS ALL IMMEDIATE. It commits after a promote, when the old primary already refuses writes.
# CONTROL=1 leaves the call out.
# EXPECTED: the call or the commit fails.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE ROLE billing;
CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE billing;
CREATE TABLE account (id int PRIMARY KEY);
ALTER TABLE account OWNER TO billing;
CREATE FUNCTION validate_transaction() RETURNS void LANGUAGE sql AS 'SET CONSTRAINTS ALL IMMEDIATE';
ALTER FUNCTION validate_transaction OWNER TO billing;
ALTER ROLE lagproof NOSUPERUSER;
GRANT CREATE, TEMP ON DATABASE app TO lagproof;
GRANT SET ON PARAMETER session_replication_role TO lagproof;
GRANT pg_read_all_stats, billing TO lagproof;
SQL
capture_lagproof start >/dev/null
[ $command_status = 0 ] || fail_setup "start exited with status $command_status"
require_match 2m
call_sql='SELECT validate_transaction();'; [ "${CONTROL:-}" = 1 ] && call_sql=
mkfifo statements
run_until_deadline psql -XAt -v ON_ERROR_STOP=1 "$(get_role_endpoint onprem dsn clerk secret)" <statements >client.log 2>&1 &
client_pid=$!
exec 3>statements
echo "BEGIN; INSERT INTO account VALUES (1); SET TRANSACTION READ ONLY; $call_sql SELECT 'waiting';" >&3
wait_until 15 grep -qE '^waiting|ERROR' client.log || fail_setup "the client did not answer"
grep -q 'ERROR.*read-only' client.log && report_fault_gone "the call fails"
grep -q ERROR client.log && fail_setup "$(<client.log)"
inject_fault partition onprem; sleep 3
promote_from_cloud
[ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
inject_fault heal
is_old_primary_fenced() { has_text 'lagproof fence refused|read-only' "$(run_sql onprem dsn "SET lock_timeout = '1s'" 'SET lagproof.epoch = 1' 'DELETE FROM account WHERE false')"; }
wait_until 40 is_old_primary_fenced || fail_setup "the old primary was not fenced within 40 s"
sleep 5
echo 'COMMIT;' >&3; exec 3>&-; wait $client_pid
grep -q '^COMMIT' client.log || report_fault_gone "the commit failed: $(grep -E -m 1 'ERROR|FATAL' client.log)"
wait_until 5 is_sql_result 1 cloud-a dsn 'SELECT count(*) FROM account' && report_fault_gone "the committed row is on the new primary"
report_fault_exists "the old primary acknowledged COMMIT 5 s after it had begun to refuse writes; the new primary lacks the row"
