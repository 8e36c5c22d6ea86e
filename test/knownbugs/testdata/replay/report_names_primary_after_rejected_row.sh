#!/bin/bash
# Every replica has a check that the primary lacks, and rejects a new row. CONTROL=1 gives only one replica that check.
# EXPECTED: the report does not name the intact primary as diverged.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE parcel (id int PRIMARY KEY, weight int);'
start_migration
sites='cloud-a cloud-b cloud-c'; [ "${CONTROL:-}" = 1 ] && sites=cloud-a
for site in $sites; do require_sql $site dsn 'SET lagproof.bypass_fence = on' 'ALTER TABLE parcel ADD CHECK (weight > 1)'; done
require_sql onprem gateway 'INSERT INTO parcel VALUES (1, 1)'
has_all_outliers() { capture_lagproof verify --timeout 10s; has_text "diverged: ${sites// /, }" "$command_output"; }
wait_until 60 has_all_outliers || fail_setup "verify does not name the replicas: $command_output"
capture_lagproof report
has_text '"reason": "diverged: ' "$command_output" || fail_setup "the report has no mismatch"
has_text 'diverged: onprem' "$command_output" && report_fault_exists "the report's reason is \"diverged: onprem\", but the replicas lack the row"
report_fault_gone "the report names the replicas"
