#!/bin/bash
# A large table has a regclass column. An unrelated small table moves to another schema, so no value changes.
# CONTROL=1 renames the small table instead.
# EXPECTED: the large table is not read again, and verdicts continue.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE SCHEMA archive;
CREATE TABLE tariff (id int PRIMARY KEY);
CREATE TABLE document (id int PRIMARY KEY, relation regclass, body text);
INSERT INTO document SELECT n, 'document', repeat('x', 1000) FROM generate_series(1, 50000) n;
ANALYZE;
SQL
start_migration
# A throttled scrub stands for one of a table that takes hours.
run_lagproof throttle --scrub 500KB >/dev/null || fail_setup "throttle"
sleep 2
action='SET SCHEMA archive'; [ "${CONTROL:-}" = 1 ] && action='RENAME TO previous_tariff'
require_sql onprem gateway "ALTER TABLE tariff $action"
sleep 3
capture_lagproof verify --timeout 10s
[ $command_status = 0 ] && report_fault_gone "verdicts continue"
has_text 'document' "$command_output" || fail_setup "verify gave no match for another reason"
report_fault_exists "the move of another table has discarded the digest index of table document"
