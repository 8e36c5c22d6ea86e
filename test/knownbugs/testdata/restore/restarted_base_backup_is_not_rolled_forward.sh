#!/bin/bash
# An insert reaches the log and the replica. While the nodes are stopped, the primary is restored from an earlier base backup, started
# and restarted. CONTROL=1 leaves out the restart.
# EXPECTED: the primary is rolled forward from the log and reopened.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

is_reopened() { is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence"; }
has_outcome() { is_reopened || run_lagproof status --all | contains_pattern 'rolled forward in its first run' >blocker.log; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_until 30 is_query_true "$SOURCE_PORT" "SELECT count(*) = 1 FROM lagproof.log_anchor" || abort_setup "the primary has no anchor"
run_as_server_owner "$POSTGRES15_BIN/pg_basebackup" -p "$SOURCE_PORT" -D backup -c fast --no-sync || abort_setup pg_basebackup
insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
stop_nodes
stop_server source immediate
rm -rf source && mv backup source
start_server source
[ "${CONTROL:-}" = 1 ] || { stop_server source; start_server source; }
start_process nodes.log "$LAGPROOF" node --all # The gateway serves no client while the primary is fenced.
wait_until 60 has_outcome || { save_status; abort_setup "the primary is neither reopened nor reported: $(<blockers.log)"; }
is_reopened && report_success "the primary was rolled forward and reopened"
report_fault "the primary stays fenced and lacks a row that the log has: $(<blocker.log)"
