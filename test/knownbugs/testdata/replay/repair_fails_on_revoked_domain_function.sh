#!/usr/bin/env bash
# A table's owner loses EXECUTE on the function of its key's domain, and the replica then loses a row.
# EXPECTED: repair restores the row, as apply can write the table. CONTROL=1 omits the REVOKE.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE FUNCTION is_code(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN \$1 > 0; END'" \
  -c "CREATE DOMAIN code AS int CHECK (is_code(VALUE)); CREATE TABLE depot (id code PRIMARY KEY); ALTER TABLE depot OWNER TO billing" \
  -c "INSERT INTO depot SELECT generate_series(1, 100)"
initialize_nodes
start_migration
[ -n "${CONTROL:-}" ] || run_setup_sql "$GATEWAY_PORT" -c "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC"
require_later_write_on_target
run_setup_sql "$TARGET_PORT" -c "SET lagproof.bypass_fence = on" -c "DELETE FROM depot WHERE id = 5"
wait_for_match 10
run_lagproof repair --timeout 20s >repair.log 2>&1
wait_until 10 is_query_true "$TARGET_PORT" "SELECT count(*) = 100 FROM depot" || report_fault "$(tail -1 repair.log)"
report_success "the row is restored"
