#!/bin/bash
# lagproof has the documented non-superuser grants on the source, which has an append-only table: its owner has revoked its own UPDATE, DELETE and TRUNCATE.
# EXPECTED: start succeeds, or check exits with 3 and names the table.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

# restrict_source_role gives lagproof the source grants of docs/schema-support.md, "Without a superuser".
restrict_source_role() {
  run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION" -c "GRANT CREATE, TEMP ON DATABASE app TO migrator" \
    -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats, billing TO migrator"
  SOURCE_DSN=postgres://migrator:secret@127.0.0.1:$SOURCE_PORT/app
}

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
[ "${CONTROL:-0}" = 1 ] || run_setup_sql "$SOURCE_PORT" -U billing -c "REVOKE UPDATE, DELETE, TRUNCATE ON invoice FROM billing"
restrict_source_role
initialize_nodes
run_lagproof check >check.log 2>&1
check_status=$?
is_refusal_for invoice $check_status check.log && report_success "check names the table"
((check_status == 0)) || abort_setup "lagproof check: $(tail -3 check.log)"
run_lagproof start >start.log 2>&1 || report_fault "check exits with 0, but start exits with $? and leaves schema lagproof behind: $(tail -1 start.log)"
require_match
report_success "the migration starts and matches"
