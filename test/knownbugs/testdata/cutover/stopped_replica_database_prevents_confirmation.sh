#!/bin/bash
# The host of the source and of all nodes (`node --all`) reboots while the target's server is stopped. Every node keeps its disk, and no cutover
# was ever attempted. CONTROL=1 leaves the target running.
# EXPECTED: the primary accepts writes again without an operator.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
stop_nodes
[ "${CONTROL:-}" = 1 ] || stop_server target
stop_server source; start_server source
start_process nodes.log "$LAGPROOF" node --all
is_writable() { SQL_TIMEOUT_SECONDS=5 run_sql "$SOURCE_PORT" -U billing -c 'INSERT INTO invoice DEFAULT VALUES'; }
wait_until 20 is_writable && report_success "the primary accepts writes"
save_status; contains_pattern "refuses writes until" findings.log || abort_setup "status names no missing confirmation"
report_fault "the primary refuses writes"
