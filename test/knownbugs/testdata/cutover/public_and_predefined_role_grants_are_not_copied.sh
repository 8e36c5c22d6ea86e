#!/bin/bash
# The source grants a parameter to PUBLIC, and makes the predefined role pg_monitor a member of a group.
# CONTROL=1 grants both to an ordinary role.
# EXPECTED: both grants reach the target, and neither blocks the cutover.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

parameter_grantee=PUBLIC group_member=pg_monitor
[ "${CONTROL:-}" = 1 ] && parameter_grantee=billing group_member=billing
has_grants() {
  is_query_true "$TARGET_PORT" "SELECT has_parameter_privilege('billing', 'temp_file_limit', 'SET') AND pg_has_role('$group_member', 'reader', 'MEMBER')"
}
has_blocker() { run_lagproof status --all | sed -n '/^Blockers:/,/^$/p' | contains_pattern 'role:public:set:temp_file_limit|role:pg_monitor:member_of:reader'; }
has_outcome() { has_grants || has_blocker >blocker.log; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE ROLE reader' -c 'GRANT SELECT ON invoice TO reader' \
  -c "GRANT reader TO $group_member" -c "GRANT SET ON PARAMETER temp_file_limit TO $parameter_grantee"
initialize_nodes
start_migration
wait_until 60 has_outcome || abort_setup "the target lacks a grant, and no blocker names it"
has_grants || report_fault "the target lacks a grant, which blocks the cutover: $(<blocker.log)"
wait_for_preconditions
report_success "both grants reached the target, and a cutover is possible"
