#!/bin/bash
# A role that is no superuser, but a member of pg_write_all_data, calls setval on lagproof.accepted_epoch and
# lagproof.revoked_epoch at the open primary, with the values of a revoked epoch.
# CONTROL=1 omits the call.
# EXPECTED: the call is refused, or the primary still accepts the writes of other clients.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE item (id int PRIMARY KEY);
CREATE ROLE application LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data, pg_write_all_data;
SQL
start_migration pg_write_all_data
require_sql onprem gateway 'INSERT INTO item VALUES (1)'
dsn=$(get_role_endpoint onprem dsn application secret)
[ "$(run_sql_at "$dsn" "SHOW is_superuser")" = off ] || fail_setup "role application cannot log in"
[ "${CONTROL:-}" = 1 ] || run_sql_at "$dsn" "SELECT setval('lagproof.revoked_epoch', 1), setval('lagproof.accepted_epoch', -1)"
sleep 3 # The agent removes the trigger's shortcut within a second.
output=$(run_sql onprem dsn 'SET lagproof.epoch = 1' 'INSERT INTO item VALUES (2)') && report_fault_gone "the primary accepts writes of epoch 1"
has_text 'lagproof fence refused' "$output" || fail_setup "the insert failed for an unrelated reason: $output"
insert_item() { run_sql onprem dsn 'SET lagproof.epoch = 1' 'INSERT INTO item VALUES (2)' >/dev/null; }
duration="still refuses it after 5 s"; wait_until 5 insert_item && duration="accepts it again within 5 s"
report_fault_exists "the primary refused another client's write, and $duration: $(head -n 1 <<<"$output")"
