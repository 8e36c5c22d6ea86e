#!/bin/bash
# On the source, lagproof's role cannot create event triggers. A table above 8 MB has a regclass column. The table that three values name
# is renamed on each copy, as the manual describes, and scrub runs. CONTROL=1 leaves the rename out.
# EXPECTED: the copies are equal, so scrub exits with status 0.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c 'CREATE TABLE audit_entry (id int PRIMARY KEY, relation regclass, note text)' \
  -c "INSERT INTO audit_entry SELECT n, CASE WHEN n <= 3 THEN 'invoice'::regclass END, repeat('x', 1000) FROM generate_series(1, 12000) n" \
  -c 'ANALYZE audit_entry'
restrict_source_role
initialize_nodes
start_migration regclass
if [ "${CONTROL:-}" != 1 ]; then
  rename_sql='SET lagproof.agent = on; ALTER TABLE invoice RENAME TO customer_invoice'
  run_setup_sql "$SOURCE_PORT" -U migrator -c "$rename_sql"
  run_setup_sql "$TARGET_PORT" -c "$rename_sql"
fi
wait_for_match 15
run_lagproof scrub >scrub.log 2>&1; scrub_status=$?
digest_sql='SELECT md5(string_agg(audit_entry::text, chr(10) ORDER BY id)) FROM audit_entry'
[ "$(run_sql "$SOURCE_PORT" -c "$digest_sql")" = "$(run_sql "$TARGET_PORT" -c "$digest_sql")" ] || abort_setup "the copies differ"
[ $scrub_status = 0 ] && report_success "the scrub finds no damage"
contains_pattern 'DAMAGED: public.audit_entry' scrub.log || abort_setup "lagproof scrub: $(tail -3 scrub.log)"
report_fault "the copies are equal, and scrub reports damaged rows"
