#!/bin/bash
# A client of a read endpoint sends "COMMIT AND CHAIN; SAVEPOINT" in REPEATABLE READ, and raises lagproof.min_position before the
# new transaction's first query. CONTROL=1 sends the two statements separately.
# EXPECTED: the query succeeds.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
chain=('COMMIT AND CHAIN; SAVEPOINT first'); [ "${CONTROL:-}" = 1 ] && chain=('COMMIT AND CHAIN' 'SAVEPOINT first')
output=$(run_sql cloud-b read_gateway 'BEGIN ISOLATION LEVEL REPEATABLE READ' 'TABLE invoice' "${chain[@]}" \
  'SET lagproof.min_position = 1' 'TABLE invoice') && report_fault_gone "the query succeeds"
has_text "before the transaction's first query" "$output" || fail_setup "$output"
report_fault_exists "$output"
