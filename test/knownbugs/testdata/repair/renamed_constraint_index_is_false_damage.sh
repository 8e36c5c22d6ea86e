#!/bin/bash
# A regclass value names the index of a primary key, which RENAME CONSTRAINT renames. CONTROL=1 uses ALTER INDEX ... RENAME TO.
# EXPECTED: all copies are equal, so scrub exits with status 0.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

rename_sql='ALTER TABLE invoice RENAME CONSTRAINT invoice_pkey TO invoice_key'
[ "${CONTROL:-}" = 1 ] && rename_sql='ALTER INDEX invoice_pkey RENAME TO invoice_key'
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE index_usage (id int PRIMARY KEY, relation regclass)" \
  -c "INSERT INTO index_usage VALUES (1, 'invoice_pkey')"
initialize_nodes
start_migration
run_setup_sql "$GATEWAY_PORT" -c "$rename_sql"
require_match
run_lagproof scrub >scrub.log 2>&1 && report_success "the scrub finds no damage"
contains_pattern DAMAGED scrub.log || abort_setup "lagproof scrub: $(tail -2 scrub.log)"
report_fault "the scrub reports damage on equal copies"
