#!/bin/bash
# The role that a regrole value names is renamed on each copy, and scrub runs. CONTROL=1 leaves the rename out.
# EXPECTED: the copies are equal, so scrub exits with status 0.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE ROLE analyst' -c 'GRANT SELECT ON invoice TO analyst' \
  -c 'CREATE TABLE audit_entry (id int PRIMARY KEY, author regrole)' -c "INSERT INTO audit_entry VALUES (1, 'analyst')"
initialize_nodes
start_migration regrole
if [ "${CONTROL:-}" != 1 ]; then
  for port in "$SOURCE_PORT" "$TARGET_PORT"; do run_setup_sql "$port" -c 'ALTER ROLE analyst RENAME TO auditor'; done
fi
wait_for_match 15
run_lagproof scrub >scrub.log 2>&1 && report_success "the scrub finds no damage"
[ "$(run_sql "$SOURCE_PORT" -c 'TABLE audit_entry')" = "$(run_sql "$TARGET_PORT" -c 'TABLE audit_entry')" ] || abort_setup "the copies differ"
contains_pattern 'DAMAGED: public.audit_entry' scrub.log || abort_setup "lagproof scrub: $(tail -3 scrub.log)"
report_fault "the copies are equal, and scrub reports damaged rows"
