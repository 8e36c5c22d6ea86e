#!/bin/bash
# On PostgreSQL 15, a client calls lo_from_bytea on a replica's read endpoint. CONTROL=1 calls length instead.
# EXPECTED: the statement is refused, like any write, and the replica has no large object.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

query="SELECT lo_from_bytea(0, 'receipt')"; [ "${CONTROL:-}" = 1 ] && query="SELECT length('receipt')"
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
initialize_nodes
start_migration
read_port=$(sed -n 's/.*read_address: .*:\([0-9]*\).*/\1/p' lagproof.yaml | tail -1)
wait_until 30 is_query_true "$read_port" "SELECT inet_server_port() = $TARGET_PORT" || abort_setup "port $read_port is not the target's read endpoint"
run_sql "$read_port" -U billing -v VERBOSITY=verbose -c "SET lagproof.max_staleness = '1h'" -c "$query" 2>client.log ||
  contains_pattern 25006 client.log || abort_setup "$(<client.log)"
object_count=$(run_sql "$TARGET_PORT" -c 'SELECT count(*) FROM pg_largeobject_metadata') || abort_setup "cannot read the target's catalog"
[ "$object_count" = 0 ] || report_fault "the read endpoint created a large object on the replica"
report_success "the replica has no large object"
