#!/bin/bash
# lagproof's role on the source cannot create event triggers, and start makes a unique index the replica identity of a table. The table's
# column is then made nullable in the documented way. CONTROL=1 gives the table a primary key, so that start chooses no identity.
# EXPECTED: the statement succeeds, as without lagproof.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

key=; [ "${CONTROL:-}" = 1 ] && key='PRIMARY KEY'
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c "CREATE TABLE tag (id int $key, code text NOT NULL UNIQUE)"
restrict_source_role
initialize_nodes
start_migration
run_sql "$SOURCE_PORT" -U migrator -c 'SET lagproof.agent = on' -c 'ALTER TABLE tag ALTER code DROP NOT NULL' 2>client.log &&
  report_success "the column is nullable"
contains_pattern 'replica identity' client.log >/dev/null || abort_setup "$(<client.log)"
report_fault "$(<client.log)"
