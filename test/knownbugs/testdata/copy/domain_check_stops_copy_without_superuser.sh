#!/bin/bash
# On the target, lagproof's role is no superuser. Before start, a client in Asia/Tokyo inserts a row with a domain whose check holds
# in that time zone and fails in UTC. CONTROL=1 uses a superuser.
# EXPECTED: the initial copy finishes with the row, or start refuses and names the domain.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
[ "${CONTROL:-}" = 1 ] || restrict_target_role
run_setup_sql "$SOURCE_PORT" -c 'CREATE DOMAIN office_time AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 8 AND 18)' \
  -c 'CREATE TABLE pickup (id int PRIMARY KEY, due_at office_time)' -c "SET TimeZone = 'Asia/Tokyo'" -c "INSERT INTO pickup VALUES (1, '2026-03-02 09:00')"
initialize_nodes
run_start office_time
has_row() { is_query_true "$TARGET_PORT" 'SELECT count(*) = 1 FROM pickup'; }
has_row_or_error() { has_row || { save_status; contains_pattern office_time findings.log; }; }
wait_until 60 has_row_or_error || abort_setup "the target lacks the row, and status does not name the domain: $(<findings.log)"
wait_until 10 has_row || report_fault "the initial copy has stopped: $(contains_pattern office_time findings.log)"
require_match
report_success "the initial copy finished and the copies match"
