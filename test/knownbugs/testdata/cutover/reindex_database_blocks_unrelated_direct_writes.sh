#!/bin/bash
# With a synchronous standby, a direct client keeps a write to table report open while an administrator runs
# REINDEX DATABASE. CONTROL=1 leaves out the open transaction.
# EXPECTED: as without lagproof, direct writes to table payment proceed.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE payment (id serial PRIMARY KEY);'
start_migration
require_sql onprem dsn 'CREATE TABLE report (id int PRIMARY KEY)'
if [ "${CONTROL:-}" = 1 ]; then
  require_sql onprem dsn 'REINDEX DATABASE app'
else
  PGAPPNAME=report run_sql onprem dsn BEGIN 'INSERT INTO report VALUES (1)' 'SELECT pg_sleep(600)' >/dev/null &
  require_backend onprem "application_name = 'report' AND wait_event = 'PgSleep'"
  writer_pid=$backend_pid
  PGAPPNAME=reindex run_sql onprem dsn 'REINDEX DATABASE app' >/dev/null &
  wait_until 90 is_sql_result t onprem dsn "SELECT count(*) > 0 FROM pg_stat_activity
    WHERE application_name = 'reindex' AND $writer_pid = ANY (pg_blocking_pids(pid))" || fail_setup "REINDEX does not wait for the open transaction"
fi
write_output=$(run_sql onprem dsn "SET lock_timeout = '3s'" 'INSERT INTO payment DEFAULT VALUES') && report_fault_gone "the write proceeds"
has_text 'lock timeout' "$write_output" || fail_setup "$write_output"
report_fault_exists "$write_output"
