#!/bin/bash
# A transaction that has written to a table without a key stays open. CONTROL=1 gives the table a primary key.
# EXPECTED: start succeeds.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

key=; [ "${CONTROL:-}" = 1 ] && key='PRIMARY KEY'
create_cluster --set schema.lock_retry_timeout=2s <<<"CREATE TABLE history (id int $key);"
run_sql onprem dsn BEGIN 'INSERT INTO history VALUES (1)' 'SELECT pg_sleep(100)' >/dev/null &
is_transaction_open() { [ "$(run_sql onprem dsn "SELECT count(*) FROM pg_locks WHERE relation = 'history'::regclass")" = 1 ]; }
wait_until 30 is_transaction_open || fail_setup "the transaction did not begin"
capture_lagproof start
[ $command_status = 0 ] && report_fault_gone "start has succeeded"
has_text 'could not lock public.history' "$command_output" || fail_setup "start exited with status $command_status"
report_fault_exists "start could not lock the table"
