#!/bin/bash
# The primary's backup is taken when it holds all that the paused mirror will ever have, and before the leader has continued without the mirror.
# Payment 1 then reaches every replica. The leader's process is killed, and the primary is restored while the site's links are down. The mirror
# resumes. CONTROL=1 leaves the links up.
# EXPECTED: the primary accepts no write while it lacks payment 1.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

copy_site_databases() {
  local directory
  for directory in "$cluster_directory"/data/onprem-0.postgres-[12]; do
    rm -rf "$directory$2" && cp -a "$directory$1" "$directory$2" || fail_setup "cannot copy $directory$1"
  done
}
inject_site_fault() { inject_fault "$1" onprem-0 "${@:2}"; inject_fault "$1" onprem-0-standby "${@:2}"; }

create_cluster --set gateway.queue_timeout=10s <<<'CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE document (id int PRIMARY KEY, content bytea);'
start_migration
# A restart of the second store leaves onprem-0 as the leader.
inject_fault kill onprem-0-standby --only process; require_match; inject_fault start onprem-0-standby; sleep 4; require_match
inject_fault pause onprem-0 --only process; inject_fault pause onprem-0-standby --only process
# These 24 MB exceed the paused mirror's socket buffers.
require_sql onprem dsn "INSERT INTO document SELECT d, (SELECT string_agg(sha512(int8send(d * 100000::int8 + n)), '') FROM generate_series(1, 16000) n) FROM generate_series(1, 24) d"
inject_site_fault pause --only database; copy_site_databases '' .backup; inject_site_fault resume --only database
inject_fault resume onprem-0 --only process
require_sql onprem dsn 'INSERT INTO payment VALUES (1)'
for site in cloud-a cloud-b cloud-c; do
  wait_until 40 is_sql_result 1 $site dsn 'SELECT count(*) FROM payment' || fail_setup "payment 1 did not reach $site"
done
[ "${CONTROL:-}" = 1 ] || inject_fault partition onprem
inject_fault kill onprem-0 --only process
inject_site_fault kill --only database
copy_site_databases .backup ''
inject_site_fault start --only database
inject_fault resume onprem-0-standby --only process
insert_payment() { timeout 20 psql -XAtq "$(get_endpoint onprem dsn)" -c 'INSERT INTO payment VALUES (2) ON CONFLICT DO NOTHING' 2>/dev/null; }
wait_until 25 insert_payment || report_fault_gone "the primary refuses writes"
require_sql onprem dsn 'SELECT count(*) FROM payment WHERE id = 1'
[ "$sql_output" = 1 ] && report_fault_gone "the primary has payment 1"
report_fault_exists "the primary acknowledged payment 2, and lacks payment 1, which every replica has"
