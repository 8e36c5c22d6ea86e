#!/bin/bash
# One read region (cloud-c) is cut off. The primary's machine (its server and its node) then reboots; the standby and its log store keep
# running, and the two other regions stay reachable. Nothing is restored. CONTROL=1 leaves the link up.
# EXPECTED: the primary accepts writes again within 30 s, without an operator.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.queue_timeout=3s <<<'CREATE TABLE payment (id serial PRIMARY KEY);'
start_migration
require_sql onprem gateway 'INSERT INTO payment DEFAULT VALUES'
[ "${CONTROL:-}" = 1 ] || inject_fault partition cloud-c
sleep 2
inject_fault kill onprem-0
inject_fault start onprem-0
start_time=$(get_time)
insert_payment() { run_sql onprem gateway 'INSERT INTO payment DEFAULT VALUES' >insert.log; }
wait_until 30 insert_payment && report_fault_gone "a write succeeded $(get_elapsed_seconds "$start_time") s after the reboot"
cat insert.log
echo "read endpoint: $(run_sql onprem read_gateway 'SELECT count(*) FROM payment')"
run_lagproof status | grep 'refuses writes' || fail_setup "status does not name the missing confirmation"
inject_fault heal
wait_until 30 insert_payment || fail_setup "no write succeeds after the link has returned"
report_fault_exists "the primary refused every write until the link to cloud-c returned"
