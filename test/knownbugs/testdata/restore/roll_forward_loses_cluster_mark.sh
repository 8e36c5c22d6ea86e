#!/bin/bash
# Take a base backup of the primary, run CLUSTER ... USING, write, and restore that backup while the nodes run.
# EXPECTED: the rolled-forward primary has the clustered index that it had before the restore.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

is_clustered() { is_query_true "$1" "SELECT indisclustered FROM pg_index WHERE indexrelid = 'invoice_pkey'::regclass"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
initialize_nodes
start_migration
run_as_server_owner "$POSTGRES15_BIN/pg_basebackup" -p "$SOURCE_PORT" -D backup -c fast -N || abort_setup pg_basebackup
# The control sets the mark with a statement that fires event triggers.
[ "${CONTROL:-0}" != 1 ] || run_setup_sql "$GATEWAY_PORT" -U billing -c "ALTER TABLE invoice CLUSTER ON invoice_pkey"
run_setup_sql "$GATEWAY_PORT" -U billing -c "CLUSTER invoice USING invoice_pkey"
insert_invoice "$GATEWAY_PORT" || abort_setup "the insert failed"
require_match
wait_for_preconditions
is_clustered "$TARGET_PORT" || abort_setup "the replica lacks the mark"
stop_server source immediate
rm -rf source && mv backup source
start_server source
wait_until 30 is_query_true "$GATEWAY_PORT" "SELECT count(*) = 101 FROM invoice" || abort_setup "the primary was not rolled forward"
require_match
is_clustered "$SOURCE_PORT" || report_fault "invoice_pkey is no longer the clustered index of the primary"
report_success "the primary has its clustered index"
