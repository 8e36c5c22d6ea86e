#!/bin/bash
# The primary's disk is restored to before the writes of a row and a large object. CONTROL=1 writes the object before the backup.
# EXPECTED: the roll-forward brings back both, or the primary stays fenced (P1).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_object_sql="SELECT lo_from_bytea(1001, 'signed delivery note')"
has_object_sql="SELECT EXISTS (SELECT FROM pg_largeobject_metadata WHERE oid = 1001)"
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_for_preconditions
[ "${CONTROL:-}" != 1 ] || run_setup_sql "$SOURCE_PORT" -c "$create_object_sql"
stop_server source
cp -a source snapshot
start_server source
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
[ "${CONTROL:-}" = 1 ] || run_setup_sql "$SOURCE_PORT" -c "$create_object_sql"
wait_until 60 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 AND ($has_object_sql) FROM invoice" || abort_setup "the target lacks the row or the object"
stop_nodes
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
start_nodes || abort_setup "the gateway accepts no connection"
wait_until 60 is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence" ||
  abort_setup "the primary was not rolled forward"
wait_until 10 is_query_true "$SOURCE_PORT" "$has_object_sql" && report_success "the primary has the row and the object"
report_fault "the rolled-forward primary is open with the row, and without the object"
