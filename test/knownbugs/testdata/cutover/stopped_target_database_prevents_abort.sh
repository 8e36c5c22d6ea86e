#!/bin/bash
# The default layout for two sites, which has one coordinator. A transaction keeps an attempt undecided while the nodes and the target's
# server crash. The nodes return with their disks, and that server does not. CONTROL=1 keeps it running.
# EXPECTED: the attempt is aborted without giving up the target's site.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_for_preconditions
start_process transaction.log psql -p "$SOURCE_PORT" -c "BEGIN; SELECT pg_current_xact_id(); SELECT pg_sleep(4); COMMIT"
sleep 0.3
start_process cutover.log "$LAGPROOF" cutover --to cloud-a --timeout 30s
wait_until 10 grep -qE '"phase": *"preparing"' data/cloud-a-0/topology.json || abort_setup "no attempt began: $(<cutover.log)"
sleep 0.7
kill -KILL $(ps -o pid= --ppid "$NODE_PID") "$NODE_PID" "$PROCESS_PID"; wait "$NODE_PID" "$PROCESS_PID" 2>/dev/null
[ "${CONTROL:-}" = 1 ] || stop_server target immediate
start_process nodes.log "$LAGPROOF" node --all
abort_attempt() { run_with_timeout 5 "$LAGPROOF" cutover --abort; }
wait_until 15 abort_attempt && report_success "cutover --abort succeeds"
save_status
contains_pattern 'region remove cloud-a --force-quorum' findings.log || abort_setup "status gives other advice: $(<findings.log)"
report_fault "the coordinator stays down until the target's database returns or its site is removed"
