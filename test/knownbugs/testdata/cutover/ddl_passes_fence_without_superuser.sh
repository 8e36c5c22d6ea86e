#!/bin/bash
# On the source, lagproof's role has the documented grants and is no superuser. After a cutover, a job that is still connected to the old
# primary, with epoch 1, creates a table, inserts a row, and rewrites the values of a migrated table. CONTROL=1 uses a superuser.
# EXPECTED: each statement fails with 25006.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
[ "${CONTROL:-}" = 1 ] || restrict_source_role
initialize_nodes
start_migration
run_setup_sql "$TARGET_PORT" -c "ALTER ROLE billing PASSWORD 'secret'"
accept_and_cut_over
run_on_old_primary() { run_sql "$SOURCE_PORT" -U billing -c 'SET default_transaction_read_only = off' -c 'SET lagproof.epoch = 1' -c "$1" >>client.log 2>&1; }
run_on_old_primary 'UPDATE invoice SET amount = 1'
grep -q 'fence refused' client.log || abort_setup "the old primary did not refuse an update: $(<client.log)"
acknowledged=()
run_on_old_primary 'CREATE TABLE settlement (id int PRIMARY KEY)' && acknowledged+=('CREATE TABLE')
run_on_old_primary 'INSERT INTO settlement VALUES (1)' && acknowledged+=(INSERT)
run_on_old_primary 'ALTER TABLE invoice ALTER amount TYPE numeric USING amount * 100' && acknowledged+=('ALTER TABLE')
[ ${#acknowledged[@]} = 0 ] && report_success "the old primary refused each statement"
wait_for_match 10; echo "verify exits with $?"
report_fault "the old primary acknowledged ${acknowledged[*]} with epoch 1; table settlement on the new primary: $(run_sql "$TARGET_PORT" -c "SELECT to_regclass('settlement') IS NOT NULL")"
