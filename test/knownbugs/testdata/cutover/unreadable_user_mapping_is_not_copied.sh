#!/bin/bash
# On the source, lagproof's role has the documented grants and is no superuser. A user mapping with options belongs to a role that
# it cannot become. CONTROL=1 connects to the source as a superuser.
# EXPECTED: the options reach the target.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE ROLE auditor' -c 'CREATE FOREIGN DATA WRAPPER bank' -c 'CREATE SERVER bank FOREIGN DATA WRAPPER bank' \
  -c "CREATE USER MAPPING FOR auditor SERVER bank OPTIONS (password 'remote')"
[ "${CONTROL:-}" = 1 ] || restrict_source_role
initialize_nodes
start_migration
is_query_true "$TARGET_PORT" "SELECT umoptions = '{password=remote}' FROM pg_user_mappings" && report_success "the target has the options"
has_blocker() { run_lagproof status --all | contains_pattern user_mapping_of_auditor_on_bank; }
wait_until 20 has_blocker || abort_setup "the target lacks the options, and no blocker names the mapping"
report_fault "the target lacks the options, and the mapping blocks a cutover"
