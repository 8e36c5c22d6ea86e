#!/bin/bash
# One transaction adds the first regclass column to a table above 8 MB, fills it in some rows, and renames the table that they name.
# CONTROL=1 leaves the rename out.
# EXPECTED: all copies are equal, so scrub and verify exit with status 0.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY);
CREATE TABLE audit_entry (id int PRIMARY KEY, detail text);
INSERT INTO audit_entry SELECT n, repeat('x', 1000) FROM generate_series(1, 9000) n;
ANALYZE;
SQL
start_migration
for site in cloud-a cloud-b; do require_sql $site dsn 'ANALYZE audit_entry'; done
require_match
rename_sql='ALTER TABLE invoice RENAME TO customer_invoice'; [ "${CONTROL:-}" = 1 ] && rename_sql=SELECT
require_sql onprem gateway BEGIN 'ALTER TABLE audit_entry ADD COLUMN relation regclass' \
  "UPDATE audit_entry SET relation = 'invoice' WHERE id <= 3" "$rename_sql" COMMIT
require_match
capture_lagproof scrub; scrub_status=$command_status
capture_lagproof verify --timeout 20s
[ $scrub_status = 0 ] && [ $command_status = 0 ] && report_fault_gone "equal copies match"
report_fault_exists "all copies are equal; scrub exits with status $scrub_status, and verify with $command_status"
