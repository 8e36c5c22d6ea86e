#!/bin/bash
# The replica's agents are of release 084bbd8 (RELEASED_BINARY), and the primary's site is upgraded. The site's second log store is paused, so the first
# continues the log alone. Locks delay the replicas' apply of an acknowledged row that they have received. The primary's databases and first store
# are restored from older disks, and the second store resumes. CONTROL=1 releases the locks before the restore.
# UPGRADES_AGENTS=1 upgrades the agents too.
# EXPECTED: the primary accepts no write while it lacks the acknowledged row.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2
released_binary=${RELEASED_BINARY:-}
[ -x "$released_binary" ] || fail_setup "RELEASED_BINARY must be the executable of release 084bbd8"

create_cluster --node-binary "$released_binary" --set gateway.queue_timeout=3s <<<'CREATE TABLE payment (id int PRIMARY KEY, note text);'
lagproof_binary=$released_binary run_lagproof start >start.log || fail_setup "start: $(tail -n 1 start.log)"
lagproof_binary=$released_binary require_match
copy_site_databases() {
  local directory
  for directory in "$cluster_directory"/data/onprem-0.postgres-[12]; do
    rm -rf "$directory$2" && cp -a "$directory$1" "$directory$2" || fail_setup "cannot copy $directory$1"
  done
}
inject_site_fault() { inject_fault "$1" onprem-0-standby "${@:2}"; inject_fault "$1" onprem-0 "${@:2}"; }
upgrade_nodes() { local node; for node; do inject_fault restart "$node" --binary "$lagproof_binary"; done; }
insert_payment() { run_sql onprem gateway "INSERT INTO payment VALUES ($1, '$2')" >insert.log; }
upgrade_nodes {onprem,cloud-a,cloud-b,cloud-c}-{coordinator,gateway} onprem-0-standby onprem-0
[ "${UPGRADES_AGENTS:-}" != 1 ] || upgrade_nodes cloud-{a,b,c}-0
sleep 4
wait_until 20 insert_payment 1 first || fail_setup "no write succeeds after the upgrade"
for site in cloud-{a,b,c}; do
  wait_until 20 is_sql_result 1 $site dsn 'SELECT count(*) FROM payment' || fail_setup "$site lacks the first row"
  run_sql $site dsn BEGIN 'LOCK payment IN SHARE MODE' "\\! until [ -e is_released ] || [ ! -d '$work_directory' ]; do sleep 0.1; done" >/dev/null &
  require_backend $site "query LIKE 'LOCK payment%'"
done
insert_payment 2 before_backup || fail_setup "$(<insert.log)"
sleep 2
inject_fault pause onprem-0-standby --only process
inject_site_fault pause --only database; copy_site_databases '' .backup; inject_site_fault resume --only database
inject_fault snapshot onprem-0 --only process
wait_until 20 insert_payment 3 acknowledged || fail_setup "$(<insert.log)"
[ "${CONTROL:-}" != 1 ] || touch is_released
sleep 6
inject_fault kill onprem-0-standby --only database; inject_fault kill onprem-0
inject_fault rewind onprem-0 --only process
copy_site_databases .backup ''
inject_fault resume onprem-0-standby --only process
inject_fault start onprem-0-standby --only database; inject_fault start onprem-0
wait_until 10 insert_payment 3 after_restore; insert_status=$?
touch is_released
sleep 4
for site in onprem cloud-{a,b,c}; do echo "$site: $(run_sql $site dsn 'TABLE payment ORDER BY id' | xargs)"; done
get_status_findings | cut -c 1-300
[ $insert_status != 0 ] && report_fault_gone "the restored primary refused the write: $(head -n 1 insert.log | cut -c 1-200)"
is_sql_result acknowledged cloud-a dsn 'SELECT note FROM payment WHERE id = 3' || fail_setup "cloud-a had not received the acknowledged row"
report_fault_exists "the restored primary acknowledged a second row with the key of an acknowledged row"
