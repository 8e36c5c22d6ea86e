#!/bin/bash
# After a cutover from PostgreSQL 15 to 18, a client stores an infinite interval, which version 15 cannot hold. CONTROL=1 stores one day.
# EXPECTED: the insert is refused, or its row reaches the old primary.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

term=infinity; [ "${CONTROL:-}" = 1 ] && term='1 day'
create_databases "$POSTGRES15_BIN" "$POSTGRES18_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c 'CREATE TABLE contract (id int PRIMARY KEY, term interval)'
initialize_nodes
start_migration
accept_and_cut_over
run_on_gateway 'lagproof|interval' -U billing -c "INSERT INTO contract VALUES (1, '$term')"
insert_invoice "$GATEWAY_PORT" || abort_setup "the new primary refuses an insert"
wait_until 15 is_query_true "$SOURCE_PORT" 'SELECT count(*) = 1 FROM contract' && report_success "the row reached the old primary"
report_fault "the old primary lacks the acknowledged row, and its position is $(run_sql "$SOURCE_PORT" -P null=NULL -c 'SELECT position FROM lagproof.position')"
