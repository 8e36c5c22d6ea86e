#!/bin/bash
# On the source, lagproof's role is no superuser. A superuser prepares a transaction before a partition and a promote, and commits it
# after the old primary has begun to refuse writes. CONTROL=1 prepares it as a role that lagproof's role can become.
# EXPECTED: promote is refused, COMMIT PREPARED fails, or its row reaches the new primary.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --postgres-setting max_prepared_transactions=4 <<'SQL'
CREATE ROLE billing LOGIN PASSWORD 'secret';
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
ALTER TABLE account OWNER TO billing;
ALTER ROLE lagproof NOSUPERUSER;
GRANT CREATE, TEMP ON DATABASE app TO lagproof;
GRANT SET ON PARAMETER session_replication_role TO lagproof;
GRANT pg_read_all_stats, pg_signal_backend, billing TO lagproof;
SQL
capture_lagproof start
[ $command_status = 0 ] || fail_setup "start exited with status $command_status"
require_match 2m
preparer_dsn=$(get_endpoint onprem dsn); [ "${CONTROL:-}" = 1 ] && preparer_dsn=$(get_role_endpoint onprem dsn billing secret)
run_sql_at "$preparer_dsn" "BEGIN; INSERT INTO account VALUES (2, 5); PREPARE TRANSACTION 'payment_1'" || fail_setup "PREPARE TRANSACTION"
inject_fault partition onprem; sleep 3
promote_from_cloud
[ $command_status = 3 ] && has_text 'lease|fenc|still accept|writable' "$command_output" && report_fault_gone "promote is refused while the old primary can write"
[ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
inject_fault heal
is_old_primary_fenced() { has_text 'lagproof fence refused|read-only' "$(run_sql onprem dsn "SET lock_timeout = '1s'" 'SET lagproof.epoch = 1' 'DELETE FROM account WHERE false')"; }
wait_until 40 is_old_primary_fenced || fail_setup "the old primary was not fenced within 40 s"
sleep 5
commit_output=$(run_sql_at "$preparer_dsn" "COMMIT PREPARED 'payment_1'") || report_fault_gone "COMMIT PREPARED failed: $commit_output"
wait_until 5 is_sql_result 1 cloud-a dsn 'SELECT count(*) FROM account WHERE id = 2' && report_fault_gone "the committed row is on the new primary"
report_fault_exists "the old primary acknowledged COMMIT PREPARED 5 s after it had begun to refuse writes; the new primary lacks the row"
