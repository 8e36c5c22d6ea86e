#!/bin/bash
# Before start, a client in Asia/Tokyo inserts a row with a domain whose check holds in that time zone and fails in UTC.
# CONTROL=1 uses an hour that holds in UTC too.
# EXPECTED: the initial copy finishes with the row, or start refuses and names the domain.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

due_at='2026-03-02 09:00'; [ "${CONTROL:-}" = 1 ] && due_at='2026-03-02 17:30'
create_cluster <<SQL
CREATE DOMAIN office_time AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 8 AND 18);
CREATE TABLE pickup (id int PRIMARY KEY, due_at office_time);
SET TimeZone = 'Asia/Tokyo';
INSERT INTO pickup VALUES (1, '$due_at');
SQL
capture_lagproof start >/dev/null
[ "$command_status" = 3 ] && has_text office_time "$command_output" && report_fault_gone "start refuses and names the domain"
[ "$command_status" = 0 ] || fail_setup "start: $command_output"
has_row() { is_sql_result 1 cloud-a dsn 'SELECT count(*) FROM pickup'; }
has_row_or_error() { has_row || finding=$(get_status_findings | grep -m 1 office_time); }
wait_until 60 has_row_or_error || fail_setup "cloud-a lacks the row, and status does not name the domain: $(get_status_findings)"
wait_until 10 has_row || report_fault_exists "the initial copy has stopped:$finding"
require_match
report_fault_gone "the initial copy finished and the copies match"
