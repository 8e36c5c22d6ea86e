#!/bin/bash
# lagproof has pinned an index function on a copy of version 17, which becomes the primary. The function is renamed there after the
# agent's last refresh of the names (here: while the nodes are stopped), and pg_upgrade follows. CONTROL=1 leaves out the rename.
# EXPECTED: lagproof.pinned_function still has the pin, so the comparison of the schemas ignores its search_path.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "${LAGPROOF_POSTGRES16_BIN:?}" "${LAGPROOF_POSTGRES17_BIN:?}"
create_invoice_table
run_setup_sql "$SOURCE_PORT" -U billing <<'SQL'
CREATE FUNCTION get_bucket(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 10; END';
CREATE FUNCTION get_index_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_bucket($1); END';
CREATE INDEX ON invoice (get_index_key(id));
SQL
initialize_nodes
start_migration
run_cutover cloud-a ""
stop_nodes
[ "${CONTROL:-}" = 1 ] || run_setup_sql "$TARGET_PORT" -U billing -c "ALTER FUNCTION get_index_key RENAME TO get_index_key_2"
upgrade_server target "$TARGET_PORT" "$POSTGRES18_BIN"
run_setup_sql "$TARGET_PORT" -c "SELECT lagproof.relink_objects()"
is_query_true "$TARGET_PORT" "SELECT proconfig IS NOT NULL FROM pg_proc WHERE proname ^@ 'get_index_key'" || abort_setup "the function is not pinned"
is_query_true "$TARGET_PORT" "SELECT count(*) = 1 FROM lagproof.pinned_function" && report_success "the pin is recorded"
report_fault "after pg_upgrade, the search_path that lagproof added to a function counts as the application's"
