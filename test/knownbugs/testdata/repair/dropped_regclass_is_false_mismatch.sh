#!/bin/bash
# After start, a table that a regclass value names is dropped, so each copy prints its own object ID. CONTROL=1 drops another table.
# EXPECTED: the statement is refused, or no mismatch is listed and the copies match.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

dropped_table=old_tariff; [ "${CONTROL:-}" = 1 ] && dropped_table=old_route
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE TABLE old_tariff (id int PRIMARY KEY)' -c 'CREATE TABLE old_route (id int PRIMARY KEY)' \
  -c 'CREATE TABLE audit_entry (id int PRIMARY KEY, relation regclass)' -c "INSERT INTO audit_entry VALUES (1, 'old_tariff')"
initialize_nodes
start_migration regclass
run_on_gateway regclass -c "DROP TABLE $dropped_table"
require_later_write_on_target
run_lagproof scrub
wait_for_match 20; verify_status=$?
run_lagproof mismatches | tee mismatches.log
contains_pattern audit_entry mismatches.log && report_fault "the copies applied the same log, and a mismatch is listed; verify exits with status $verify_status"
[ $verify_status = 0 ] || abort_setup "lagproof verify: $(tail -3 verify.log)"
report_success "the copies match"
