#!/bin/bash
# On the target, lagproof's role is no superuser. After start, a client in Asia/Tokyo inserts a row whose check holds in that time zone
# and fails in UTC. CONTROL=1 uses a superuser.
# EXPECTED: start refuses the constraint, or the row reaches the replica.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
[ "${CONTROL:-}" = 1 ] || restrict_target_role
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -c 'CREATE TABLE pickup (id int PRIMARY KEY, due_at timestamptz CHECK (extract(hour FROM due_at) BETWEEN 8 AND 18))'
initialize_nodes
start_migration pickup_due_at_check
run_setup_sql "$GATEWAY_PORT" -c "SET TimeZone = 'Asia/Tokyo'" -c "INSERT INTO pickup VALUES (1, '2026-03-02 09:00')"
require_later_write_on_target
wait_until 15 is_query_true "$TARGET_PORT" 'SELECT count(*) = 1 FROM pickup' && report_success "the row reached the replica"
report_fault "the replica lacks the acknowledged row, and its position is $(run_sql "$TARGET_PORT" -P null=NULL -c 'SELECT position FROM lagproof.position')"
