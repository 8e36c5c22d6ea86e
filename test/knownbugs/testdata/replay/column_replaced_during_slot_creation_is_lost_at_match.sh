#!/bin/bash
# A column is dropped and added again while the slot of `start` waits for its first transaction. Another transaction writes the table before the slot
# is consistent, and commits afterwards. After the initial copy and a match, a client inserts a row through the gateway.
# CONTROL=1 commits the DDL before `start`. FOLLOW_UP=cutover or scrub also prints the rows after that command.
# EXPECTED: every copy has the value of that row.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2
ddl_sql='ALTER TABLE invoice DROP amount, ADD amount int'

# begin_transaction NAME STATEMENT runs STATEMENT in a transaction that stays open until commit_transaction NAME.
begin_transaction() {
  PGAPPNAME=$1 run_until_deadline psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c BEGIN -c "$2" \
    -c "\\! while [ -d $work_directory ] && [ ! -e $1.commit ]; do sleep 0.05; done" -c COMMIT >"$1.log" 2>&1 &
  require_backend onprem "application_name = '$1' AND backend_xid IS NOT NULL AND state = 'idle in transaction'"
}
commit_transaction() { touch "$1.commit"; wait_until 20 grep -q '^COMMIT' "$1.log" || fail_setup "transaction $1: $(<"$1.log")"; }
wait_for_blocked_slot() {
  wait_until 40 is_sql_result t onprem dsn "SELECT count(*) > 0 FROM pg_replication_slots, pg_stat_activity
    WHERE slot_name LIKE 'lagproof_log%' AND application_name = '$1' AND pid = ANY (pg_blocking_pids(active_pid))" ||
    fail_setup "the log's slot does not wait for transaction $1: $(tail -n 3 start.log 2>/dev/null)"
}
is_slot_consistent() {
  is_sql_result t onprem dsn CHECKPOINT "SELECT count(confirmed_flush_lsn) > 0 FROM pg_replication_slots WHERE slot_name LIKE 'lagproof_log%'"
}

create_cluster ${DEV_UP_ARGUMENTS:-} <<<'CREATE TABLE invoice (id int PRIMARY KEY, amount int); INSERT INTO invoice VALUES (1, 1);'
[ "${CONTROL:-}" = 1 ] && require_sql onprem dsn "$ddl_sql"
begin_transaction first 'SELECT pg_current_xact_id()'
run_lagproof start >start.log & start_pid=$!
wait_for_blocked_slot first
begin_transaction second 'SELECT pg_current_xact_id()'
[ "${CONTROL:-}" = 1 ] || require_sql onprem dsn "$ddl_sql"
commit_transaction first
wait_for_blocked_slot second
begin_transaction writer 'INSERT INTO invoice VALUES (2, 200)'
commit_transaction second
wait_until 30 is_slot_consistent || fail_setup "the slot did not become consistent"
commit_transaction writer
wait "$start_pid" || fail_setup "start: $(tail -n 2 start.log)"
require_match
require_sql onprem gateway 'INSERT INTO invoice VALUES (3, 700)'
require_match
value_sql='SELECT amount FROM invoice WHERE id = 3' differing_sites=
for site in cloud-a cloud-b cloud-c; do require_sql $site dsn "$value_sql"; [ "$sql_output" = 700 ] || differing_sites+=" $site"; done
case ${FOLLOW_UP:-} in
  cutover) capture_lagproof cutover --to cloud-a --timeout 20s ;;
  scrub) capture_lagproof scrub; capture_lagproof verify --timeout 10s; capture_lagproof mismatches ;;
esac
[ -z "${FOLLOW_UP:-}" ] || echo "amount through the gateway: '$(run_sql onprem gateway "$value_sql")'"
[ -z "$differing_sites" ] && report_fault_gone "every copy has amount 700"
report_fault_exists "the verdict is match, but amount is 700 on the primary and NULL at$differing_sites"
