#!/bin/bash
# A child table declares a column that its parent has too, and inherits a NOT VALID check on it, which the child's last row violates.
# During the initial copy the parent drops the column; the child keeps the column and the check. CONTROL=1 drops another column, of another table.
# EXPECTED: the initial copy finishes with every row, or the primary refuses the statement.
source "$(dirname "$0")/../lib/own_servers.sh"

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE parcel (id int PRIMARY KEY, weight int)" -c "CREATE TABLE depot (id int PRIMARY KEY, area int)" \
  -c "CREATE TABLE letter (id int PRIMARY KEY, weight int, note text) INHERITS (parcel)" \
  -c "INSERT INTO letter SELECT n, 50000 - n, repeat('x', 200) FROM generate_series(1, 50000) AS n" \
  -c "ALTER TABLE parcel ADD CONSTRAINT positive_weight CHECK (weight > 0) NOT VALID" -c ANALYZE
# These settings only make a small table take as long as a large one.
initialize_nodes --set copy.rate=1MiB --set copy.workers=1
run_start
wait_until 30 is_query_true "$TARGET_PORT" "SELECT count(*) > 0 FROM letter" || abort_setup "the copy did not begin"
statement="ALTER TABLE parcel DROP COLUMN weight"; [ "${CONTROL:-}" = 1 ] && statement="ALTER TABLE depot DROP COLUMN area"
if ! output=$(run_sql "$GATEWAY_PORT" -c "$statement" 2>&1); then
  grep -q lagproof <<<"$output" || abort_setup "the statement failed for an unrelated reason: $output"
  report_success "the statement was refused: $output"
fi
is_query_true "$TARGET_PORT" "SELECT count(*) < 50000 FROM letter" || abort_setup "the copy ended before the statement"
has_all_rows() { is_query_true "$TARGET_PORT" "SELECT position IS NOT NULL AND (SELECT count(*) = 50000 FROM letter) FROM lagproof.position"; }
has_all_rows_or_error() { has_all_rows || { run_lagproof status --all >status.log 2>&1; grep -q positive_weight status.log; }; }
wait_until 70 has_all_rows_or_error || abort_setup "the copy is incomplete without an error: $(tail -5 status.log)"
wait_until 12 has_all_rows && report_success "the target has all rows"
save_status
finding=$(contains_pattern positive_weight findings.log) || abort_setup "the copy is incomplete without an error"
report_fault "the copy has stopped: $finding"
