#!/bin/bash
# The previous release makes the initial copy. The target is dumped before its deferred index is built, and is replaced with that dump
# before this release starts. A setting of the target's server makes the build fail until then. CONTROL=1 makes the copy with this release.
# EXPECTED: the target builds the index and populates the materialized view, so that a cutover is possible.
# Requires PREVIOUS_BINARY, the executable of fe3df62.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

current_binary=$LAGPROOF
[ "${CONTROL:-}" = 1 ] || LAGPROOF=${PREVIOUS_BINARY:?}
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table
run_setup_sql "$SOURCE_PORT" -U billing <<'SQL'
CREATE FUNCTION get_index_key(integer) RETURNS integer IMMUTABLE LANGUAGE sql
    RETURN $1 / (current_setting('cluster_name') <> 'failing')::integer;
CREATE UNIQUE INDEX invoice_key ON invoice (get_index_key(id));
CREATE MATERIALIZED VIEW revenue AS SELECT sum(amount) FROM invoice;
SQL
stop_server target
echo "cluster_name=failing" >>target/postgresql.conf
start_server target
initialize_nodes
run_start
wait_until 60 grep -q 'division by zero' target.log || abort_setup "the index build did not start"
stop_nodes
stop_server target
sed -i '/^cluster_name=failing/d' target/postgresql.conf
start_server target
run_with_timeout 60 "$POSTGRES15_BIN/pg_dump" -p "$TARGET_PORT" -Fc -f target.dump || abort_setup "pg_dump failed"
run_setup_sql "$TARGET_PORT" -d postgres -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" -c "DROP DATABASE app"
run_with_timeout 60 "$POSTGRES15_BIN/pg_restore" -p "$TARGET_PORT" -d postgres --create target.dump || abort_setup "pg_restore failed"
LAGPROOF=$current_binary
start_nodes || abort_setup "the gateway does not serve after the restart"
wait_until 60 is_query_true "$TARGET_PORT" "SELECT is_finished FROM lagproof.schema_restore" || abort_setup "the initial copy did not finish"
require_match
missing_objects=$(run_sql "$TARGET_PORT" -c "SELECT concat_ws(' and ', CASE WHEN to_regclass('invoice_key') IS NULL THEN 'its unique index' END,
  (SELECT 'the rows of its materialized view' FROM pg_matviews WHERE NOT ispopulated))")
[ -n "$missing_objects" ] || report_success "the target has the index and the view's rows"
report_fault "the restored target lacks $missing_objects"
