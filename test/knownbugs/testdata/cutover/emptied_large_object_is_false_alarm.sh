#!/bin/bash
# A gateway client empties one large object after another during a cutover. CONTROL=1 writes new content instead.
# EXPECTED: no replica saves an object, so nothing blocks the rollback.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

content=; [ "${CONTROL:-}" = 1 ] && content=final
create_cluster <<<"CREATE TABLE invoice (id int PRIMARY KEY); SELECT count(lo_from_bytea(n, 'draft')) FROM generate_series(100001, 108000) AS n;"
start_migration
seq 100001 108000 | sed "s/.*/SELECT lo_unlink(&), lo_from_bytea(&, '$content'); SELECT pg_sleep(0.01);/" >statements.sql
psql -Xq "$(get_endpoint onprem gateway)" -f statements.sql >/dev/null 2>&1 &
client_pid=$!
capture_lagproof cutover --to cloud-a --timeout 60s
[ $command_status = 0 ] || fail_setup "cutover exited with status $command_status"
count_sql='SELECT count(*) FROM lagproof.replaced_large_object'
has_saved_object() { for site in onprem cloud-b cloud-c; do is_sql_result 0 $site dsn "$count_sql" || return 0; done; return 1; }
kill -0 $client_pid || fail_setup "the client ended before the cutover"
wait_until 10 has_saved_object || report_fault_gone "no replica has saved an object"
report_fault_exists "a replica has saved an object that the application emptied"
