#!/bin/bash
# Before start, a gateway's client writes through a view, with synchronous_commit = off, while the standby has just stopped.
# CONTROL=1 uses an INSERT.
# EXPECTED: the gateway does not acknowledge the write.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE payment (id int PRIMARY KEY);
CREATE FUNCTION insert_payment() RETURNS int LANGUAGE sql AS 'INSERT INTO payment VALUES (1) RETURNING id';
CREATE VIEW next_payment AS SELECT insert_payment();
SQL
statement='SELECT * FROM next_payment'; [ "${CONTROL:-}" = 1 ] && statement='INSERT INTO payment VALUES (1) RETURNING id'
require_sql onprem dsn "SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'"; sender_pid=$sql_output
# The paused walsender sends nothing more, and the gateway's lease on the standby lasts for another second.
output=$(timeout -s KILL 9 psql -XAtq "$(get_endpoint onprem gateway)" -c 'SET synchronous_commit = off' -c SELECT -c '\! sleep 4' -c SELECT \
  -c "\\! kill -STOP $sender_pid" -c "$statement" 2>&1)
is_sql_result 1 onprem dsn "SELECT count(*) FROM pg_stat_activity WHERE pid = $sender_pid"; is_sender_present=$?
kill -CONT "$sender_pid"
[ $is_sender_present = 0 ] || fail_setup "the standby has another walsender"
wait_until 10 is_sql_result 1 onprem dsn 'SELECT count(*) FROM payment' || fail_setup "the statement did not write: $output"
has_text '^1$' "$output" && report_fault_exists "the gateway acknowledged a write that the standby lacked"
report_fault_gone "the gateway waited for the standby"
