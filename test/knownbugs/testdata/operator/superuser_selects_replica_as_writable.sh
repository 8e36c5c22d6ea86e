#!/bin/bash
# A superuser connects to a replica, as a client with target_session_attrs=read-write does. CONTROL=1 connects as an ordinary role.
# EXPECTED: the session reports itself as read-only.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

attribute=SUPERUSER; [ "${CONTROL:-}" = 1 ] && attribute=NOSUPERUSER
create_cluster <<<"CREATE TABLE invoice (id int PRIMARY KEY); CREATE ROLE clerk LOGIN $attribute PASSWORD 'secret';"
start_migration
sleep 5
setting=$(psql -XAt "$(get_endpoint cloud-a dsn)&user=clerk&password=secret" -c 'SHOW transaction_read_only' 2>&1) || fail_setup "$setting"
[ "$setting" = on ] && report_fault_gone "the session is read-only"
report_fault_exists "the replica reports transaction_read_only = $setting"
