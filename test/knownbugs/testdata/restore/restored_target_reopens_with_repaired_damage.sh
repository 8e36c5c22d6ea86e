#!/bin/bash
# A replica has a wrong row and lacks another when its disk is saved. lagproof repairs both, and the cutover to it passes with a match.
# The new primary is then restored from that snapshot. Repairs of a replica are not in the log. CONTROL=1 leaves out the damage.
# EXPECTED: the restored copy stays closed, or it has the rows that the primary acknowledged (P1, P5, ROB-2).
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

state_sql="SELECT count(*), min(amount) FILTER (WHERE id = 1) FROM invoice"
has_state() { [ "$(run_sql "$1" -c "$state_sql")" = "$2" ]; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
wait_for_preconditions
stop_nodes
[ "${CONTROL:-}" = 1 ] || run_setup_sql "$TARGET_PORT" -c "SET lagproof.bypass_fence = on" \
  -c "UPDATE invoice SET amount = 999 WHERE id = 1" -c "DELETE FROM invoice WHERE id = 2"
stop_server target
cp -a target snapshot
start_server target
start_nodes || abort_setup "the gateway accepts no connection"
wait_until 60 has_state "$TARGET_PORT" "10|10" || abort_setup "the replica was not repaired"
wait_until 60 wait_for_match 10 || abort_setup "no match after the repair"
run_cutover cloud-a ""
wait_until 30 insert_invoice "$GATEWAY_PORT" || abort_setup "the gateway accepts no write"
require_match
stop_server target immediate
rm -rf target && mv snapshot target
start_server target
wait_until 30 is_query_true "$TARGET_PORT" "SELECT mode = 'open' FROM lagproof.fence" || report_success "the restored copy stays closed"
has_state "$TARGET_PORT" "11|10" && report_success "the restored primary has the acknowledged rows"
served_state=$(run_sql "$GATEWAY_PORT" -c "$state_sql")
run_setup_sql "$GATEWAY_PORT" -c "UPDATE invoice SET amount = amount + 1 WHERE id = 1"
wait_for_match 30; echo "verify exit status $?"; cat verify.log
save_status; cat findings.log
report_fault "the restored primary opened without an operator; the gateway served row count and amount $served_state, expected 11|10;" \
  "after adding 1 to the amount, the replica has $(run_sql "$SOURCE_PORT" -c "$state_sql")"
