#!/bin/bash
# A trigger limits a serial key to six digits. The primary site is lost, and cloud-a is promoted
# with the default --sequence-margin.
# EXPECTED: inserts succeed: a sequence skips "at most half of the range that remains to it and to its columns" (docs/runbook.md).
# CONTROL=1 leaves the trigger out.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

trigger_sql='CREATE TRIGGER limit_code BEFORE INSERT ON invoice FOR EACH ROW EXECUTE FUNCTION limit_code();'; [ "${CONTROL:-}" = 1 ] && trigger_sql=
create_cluster <<SQL
CREATE TABLE invoice (code serial PRIMARY KEY);
CREATE FUNCTION limit_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT NEW.code <= 999999, ''the code is too long''; RETURN NEW; END';
$trigger_sql
INSERT INTO invoice DEFAULT VALUES;
SQL
start_migration
for node in onprem-{0,0-standby,gateway,coordinator}; do inject_fault kill $node; done
capture_lagproof promote --to cloud-a --accept-data-loss --timeout 60s
[ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
insert_output=$(run_sql cloud-a gateway "INSERT INTO invoice DEFAULT VALUES RETURNING code") &&
  report_fault_gone "the next code is $insert_output"
has_text 'the code is too long' "$insert_output" || fail_setup "$insert_output"
report_fault_exists "promote exits with 0, and every insert then fails: $insert_output"
