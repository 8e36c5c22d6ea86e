#!/bin/bash
# The primary is restored from a disk snapshot while its nodes are paused. An operator confirms it by mistake, and a client begins a transaction
# through another site's gateway. The nodes resume and hold the fence, and an open write transaction delays the roll-forward. The client then reads.
# CONTROL=1 does not confirm the primary, and connects once the fence has been held.
# EXPECTED: while the fence is held, the read waits, fails, or sees the acknowledged update.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

copy_site_databases() {
  local directory
  for directory in "$cluster_directory"/data/onprem-0.postgres-[12]; do
    rm -rf "$directory$2" && cp -a "$directory$1" "$directory$2" || fail_setup "cannot copy $directory$1"
  done
}
inject_site_fault() { inject_fault "$1" onprem-0-standby --only "$2"; inject_fault "$1" onprem-0 --only "$2"; }
start_client() {
  run_sql cloud-a gateway BEGIN "SELECT 'open session'" "\\! until [ -e is_held ] || [ ! -d '$work_directory' ]; do sleep 0.1; done" \
    'SELECT balance FROM account' >client.log &
  client_pid=$!
}

create_cluster --set gateway.queue_timeout=10s <<'SQL'
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100); CREATE TABLE event (id int PRIMARY KEY);
SQL
start_migration
inject_site_fault pause database; copy_site_databases '' .backup; inject_site_fault resume database
require_sql onprem gateway 'UPDATE account SET balance = 0'
require_match
inject_site_fault kill database
inject_site_fault pause process
copy_site_databases .backup ''
inject_site_fault start database
if [ "${CONTROL:-}" != 1 ]; then
  require_sql onprem dsn 'SELECT lagproof.confirm_start()'
  start_client
  require_backend onprem "query = 'SELECT ''open session'''"
  psql -Xq "$(get_endpoint onprem dsn)" -c 'BEGIN; INSERT INTO event VALUES (1)' -c 'SELECT pg_sleep(200)' >/dev/null 2>&1 &
  require_backend onprem "query = 'SELECT pg_sleep(200)'"
fi
inject_site_fault resume process
wait_until 60 is_sql_result t onprem dsn 'SELECT is_called FROM lagproof.restore_id' || fail_setup "the fence was not held"
[ "${CONTROL:-}" != 1 ] || start_client
sleep 3 # A gateway checks its server once a second.
touch is_held
wait "$client_pid" || report_fault_gone "the read failed: $(tail -n 1 client.log)"
[ "$(tail -n 1 client.log)" = 0 ] && report_fault_gone "the read has the acknowledged update"
is_sql_result held onprem dsn 'SELECT mode FROM lagproof.fence' || fail_setup "the fence is no longer held"
report_fault_exists "while the fence was held, the session read balance $(tail -n 1 client.log), although the update to 0 was acknowledged"
