#!/bin/bash
# After the primary's disk is saved, CLUSTER ... USING marks an index, and the replica adopts the mark. The disk is restored while the
# replica's server is down. CONTROL=1 keeps that server running.
# EXPECTED: the primary has the mark once the replica has returned.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

marked_sql="SELECT indisclustered FROM pg_index WHERE indexrelid = 'invoice_pkey'::regclass"
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
stop_server source
cp -a source snapshot
start_server source
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
run_setup_sql "$GATEWAY_PORT" -c "CLUSTER invoice USING invoice_pkey"
wait_until 30 is_query_true "$TARGET_PORT" "$marked_sql" || abort_setup "the target did not adopt the mark"
[ "${CONTROL:-}" = 1 ] || stop_server target
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
wait_until 60 is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence" ||
  abort_setup "the primary was not rolled forward"
[ "${CONTROL:-}" = 1 ] || start_server target
require_match
wait_until 7 is_query_true "$SOURCE_PORT" "$marked_sql" && report_success "the primary has the mark"
report_fault "the rolled-forward primary lacks the mark, so CLUSTER invoice fails"
