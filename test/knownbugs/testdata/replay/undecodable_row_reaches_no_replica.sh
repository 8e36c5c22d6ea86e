#!/bin/bash
# A block builds a composite value, changes an attribute's type, and stores the value, which PostgreSQL then cannot output. A row above
# 1 GiB as text behaves alike. CONTROL=1 leaves the change out.
# EXPECTED: the write is refused, or the replica has the row and a position.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY); CREATE TYPE dimensions AS (width int, height int);'
start_migration
change='ALTER TYPE dimensions ALTER ATTRIBUTE height TYPE bigint;'; [ "${CONTROL:-}" = 1 ] && change=
output=$(run_sql onprem gateway "DO \$\$ DECLARE sizes dimensions[] := '{\"(1,2)\"}'; BEGIN $change
  CREATE TABLE parcel (id int PRIMARY KEY, sizes dimensions[]); INSERT INTO parcel VALUES (1, sizes); END \$\$") ||
  report_fault_gone "the write was refused: $output"
require_sql onprem gateway 'INSERT INTO payment VALUES (1)'
wait_until 60 is_sql_result 1 cloud-b dsn 'SELECT count(*) FROM payment' || fail_setup "a write to another table did not arrive: $(get_status_findings)"
wait_until 5 is_sql_result t cloud-b dsn 'SELECT position IS NOT NULL AND EXISTS (SELECT FROM parcel) FROM lagproof.position' &&
  report_fault_gone "cloud-b has the row and a position"
report_fault_exists "cloud-b lacks the acknowledged row or a position: $(get_status_findings | head -n 3)"
