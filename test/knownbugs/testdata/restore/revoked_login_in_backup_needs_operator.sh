#!/bin/bash
# While the nodes are stopped, a contractor's role gets LOGIN and the primary's disk is saved. The nodes return, LOGIN is
# revoked again, and the replica adopts both changes. The primary is then restored from that snapshot, with the replica reachable.
# CONTROL=1 keeps the nodes running, so that the replica has received LOGIN before the snapshot.
# EXPECTED: the primary reopens without an operator and refuses the role, whose revocation a reachable replica has received.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

login_sql="SELECT rolcanlogin FROM pg_roles WHERE rolname = 'contractor'"
wait_for_login() { wait_until 30 is_query_true "$TARGET_PORT" "SELECT ($login_sql) = $1" || abort_setup "rolcanlogin = $1 did not reach the target"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE contractor NOLOGIN PASSWORD 'secret' IN ROLE billing"
initialize_nodes
start_migration
wait_for_preconditions
[ "${CONTROL:-}" = 1 ] || stop_nodes
run_setup_sql "$SOURCE_PORT" -c "ALTER ROLE contractor LOGIN"
[ "${CONTROL:-}" != 1 ] || wait_for_login true
stop_server source
cp -a source snapshot
start_server source
[ "${CONTROL:-}" = 1 ] || start_nodes || abort_setup "the gateway accepts no connection"
wait_until 40 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
wait_for_login true
run_setup_sql "$GATEWAY_PORT" -c "ALTER ROLE contractor NOLOGIN"
wait_for_login false
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) = 11 FROM invoice" || abort_setup "the target did not receive the row"
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
is_reopened() { is_query_true "$SOURCE_PORT" "SELECT mode = 'open' AND (SELECT count(*) FROM invoice) = 11 FROM lagproof.fence"; }
is_login_named() { run_lagproof status --all | grep -q 'LOGIN of role "contractor".*stays fenced'; }
has_outcome() { is_reopened || is_login_named; }
wait_until 60 has_outcome || abort_setup "the primary is not rolled forward, and status does not name the login"
if is_reopened; then
  is_query_true "$SOURCE_PORT" "SELECT NOT ($login_sql)" || abort_setup "the primary has reopened with the revoked login"
  report_success "the role is disabled on the primary"
fi
run_setup_sql "$SOURCE_PORT" -c "ALTER ROLE contractor NOLOGIN"
wait_until 60 is_reopened || abort_setup "the primary stays fenced after the revocation was repeated"
report_fault "the primary stayed fenced until an operator repeated the revocation"
