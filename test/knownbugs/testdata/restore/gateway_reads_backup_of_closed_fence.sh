#!/bin/bash
# The primary's disk is saved while its fence is closed for a cutover, which is then aborted. After an acknowledged update the primary is
# restored from that snapshot, while clients of the other sites' gateways wait for it. Its nodes are paused until those gateways have seen
# the backup. CONTROL=1 saves the disk after the abort.
# EXPECTED: each client waits, fails, or sees the acknowledged update.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

copy_site_databases() {
  local directory
  for directory in "$cluster_directory"/data/onprem-0.postgres-[12]; do
    rm -rf "$directory$2" && cp -a "$directory$1" "$directory$2" || fail_setup "cannot copy $directory$1"
  done
}
inject_site_fault() { inject_fault "$1" onprem-0-standby --only "$2"; inject_fault "$1" onprem-0 --only "$2"; }
create_backup() { inject_site_fault pause database; copy_site_databases '' .backup; inject_site_fault resume database; }
wait_for_fence_mode() { wait_until 30 is_sql_result "$1" onprem dsn 'SELECT mode FROM lagproof.fence' || fail_setup "the fence is not $1"; }
is_gateway_holding() { timeout 2 psql -XAtq "$(get_endpoint onprem gateway)" -c 'SELECT 1' >/dev/null 2>&1; [ $? = 124 ]; }

create_cluster <<<'CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100);'
start_migration
# The gateways' pause waits for this transaction. The target's node is paused meanwhile, so the fence closes and stays closed.
run_sql onprem gateway BEGIN "SELECT 'open transaction'" "\\! until [ -e is_paused ] || [ ! -d '$work_directory' ]; do sleep 0.1; done" COMMIT >/dev/null &
require_backend onprem "query = 'SELECT ''open transaction'''"
run_lagproof cutover --to cloud-a --timeout 90s --max-pause 60s >cutover.log &
wait_until 30 is_gateway_holding || fail_setup "the gateways did not pause: $(<cutover.log)"
inject_fault pause cloud-a-0 --only process
touch is_paused
wait_for_fence_mode closed
[ "${CONTROL:-}" = 1 ] || create_backup
capture_lagproof cutover --abort
inject_fault resume cloud-a-0 --only process
wait
wait_for_fence_mode open
[ "${CONTROL:-}" != 1 ] || create_backup
require_sql onprem gateway 'UPDATE account SET balance = 0'
require_match
inject_site_fault kill database
inject_site_fault pause process
copy_site_databases .backup ''
inject_site_fault start database
for site in cloud-a cloud-b cloud-c; do run_sql $site gateway 'SELECT balance FROM account' >"$site.result" & done
sleep 3
inject_site_fault resume process
wait
grep '' ./*.result
grep -qx 100 ./*.result && report_fault_exists "a primary endpoint returned balance 100, although the update to 0 was acknowledged"
grep -qx 0 ./*.result || fail_setup "no client got a row"
report_fault_gone "every returned row has the acknowledged update"
