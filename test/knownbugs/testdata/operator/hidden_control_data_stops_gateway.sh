#!/bin/bash
# lagproof has the documented non-superuser grants on the source, whose administrator has revoked EXECUTE on pg_control_system() from PUBLIC.
# EXPECTED: the gateway serves the primary, or check exits with 3 and names the function.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

# restrict_source_role gives lagproof the source grants of docs/schema-support.md, "Without a superuser".
restrict_source_role() {
  run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION" -c "GRANT CREATE, TEMP ON DATABASE app TO migrator" \
    -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats, billing TO migrator"
  SOURCE_DSN=postgres://migrator:secret@127.0.0.1:$SOURCE_PORT/app
}

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
restrict_source_role
initialize_nodes
[ "${CONTROL:-0}" = 1 ] || run_setup_sql "$SOURCE_PORT" -c "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC"
stop_nodes
start_process nodes.log "$LAGPROOF" node --all
wait_until 30 run_lagproof status || abort_setup "the nodes did not start"
run_start pg_control_system
wait_for_match 10
verify_status=$?
PGCONNECT_TIMEOUT=5 insert_invoice "$GATEWAY_PORT" 2>insert.log && ((verify_status == 0)) && report_success "the gateway serves the primary, and the copies match"
save_status
contains_pattern pg_control_system findings.log verify.log >/dev/null || abort_setup "a failure for another reason: $(cat insert.log findings.log)"
report_fault "start exits with 0, verify with $verify_status, and the gateway gives '$(head -1 insert.log)':$(contains_pattern pg_control_system findings.log verify.log | head -1)"
