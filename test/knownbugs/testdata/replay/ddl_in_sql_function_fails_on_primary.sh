#!/bin/bash
# Calls a SQL function that runs ALTER TABLE. CONTROL=1 calls it before start.
# EXPECTED: it succeeds, and the copies match.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY);
CREATE FUNCTION add_note() RETURNS void LANGUAGE sql AS 'ALTER TABLE invoice ADD COLUMN note text';
SQL
[ "${CONTROL:-}" = 1 ] || start_migration
output=$(run_sql onprem gateway 'SELECT add_note()') || report_fault_exists "the statement failed on the primary: $output"
[ "${CONTROL:-}" = 1 ] && start_migration
require_match
report_fault_gone "the statement succeeded, and the copies match"
