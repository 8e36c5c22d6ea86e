#!/bin/bash
# A database has no large object. A direct client of an ordinary role begins a transaction before a cutover, and creates one afterwards.
# CONTROL=1 begins the transaction afterwards too.
# EXPECTED: the cutover waits for the transaction, or the write is refused (P3).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<"CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE TABLE invoice (id int PRIMARY KEY);"
start_migration
mkfifo statements
psql -XAt "$(get_role_endpoint onprem dsn clerk secret)" <statements >client.log 2>&1 &
client_pid=$!
exec 3>statements
begin_sql='BEGIN;'; [ "${CONTROL:-}" = 1 ] && begin_sql=
# The first transaction makes the session cache the function's privileges.
echo "BEGIN; SELECT lo_from_bytea(7, 'draft'); ROLLBACK; $begin_sql SELECT 'connected';" >&3
wait_until 15 grep -q '^connected' client.log || fail_setup "the client did not connect: $(<client.log)"
capture_lagproof cutover --to cloud-a --timeout 60s 3>&-
[ $command_status = 0 ] || report_cutover_outcome $command_status "$command_output" 'large object'
[ -n "$begin_sql" ] || echo 'BEGIN;' >&3
echo "SELECT lo_from_bytea(7, 'final'); COMMIT;" >&3
exec 3>&-
wait $client_pid
grep -q '^COMMIT' client.log || report_fault_gone "the write is refused: $(grep -E -m 1 'ERROR|FATAL' client.log)"
report_fault_exists "the former primary acknowledged the object; the primary has $(run_sql cloud-a dsn 'SELECT count(*) FROM pg_largeobject_metadata')"
