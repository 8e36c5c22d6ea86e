#!/bin/bash
# A table's owner commits an expression index while a repair waits for that table's lock on the primary. The index's function
# logs a warning if its role is not the owner. CONTROL=1 commits the index before the repair starts.
# EXPECTED: the function runs only as the owner.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
run_setup_sql "$SOURCE_PORT" -U billing -c "CREATE FUNCTION log_role() RETURNS int LANGUAGE plpgsql IMMUTABLE AS \$\$ BEGIN
  IF current_user <> 'billing' THEN RAISE WARNING 'log_role ran as % in %', current_user, current_setting('application_name'); END IF; RETURN 1; END \$\$"
initialize_nodes --set repair.mode=manual
start_migration
run_setup_sql "$TARGET_PORT" -c 'SET lagproof.bypass_fence = on' -c 'DELETE FROM invoice WHERE id = 5'
has_mismatch() { run_lagproof repair --dry-run >repair.log 2>&1; contains_pattern 'would be repaired' repair.log; }
wait_until 60 has_mismatch || abort_setup "repair knows no differing row: $(tail -3 repair.log)"

index_sql='CREATE INDEX ON invoice ((id + log_role()))'
if [ "${CONTROL:-}" = 1 ]; then
  run_setup_sql "$GATEWAY_PORT" -U billing -c "$index_sql"
  start_process repair.log "$LAGPROOF" repair --timeout 60s
else
  mkfifo statements && exec 3<>statements
  start_process owner.log "$POSTGRES15_BIN/psql" -XAtq -v ON_ERROR_STOP=1 -p "$GATEWAY_PORT" -U billing -f statements
  echo "BEGIN; LOCK TABLE invoice; $index_sql; SELECT 'locked';" >&3
  wait_until 30 contains_pattern '^locked' owner.log || abort_setup "the owner has no lock: $(<owner.log)"
  start_process repair.log "$LAGPROOF" repair --timeout 60s
  wait_until 30 is_query_true "$SOURCE_PORT" \
    "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name ~ 'repair' AND wait_event_type = 'Lock'" ||
    abort_setup "no session of the repair waits: $(tail -3 repair.log)"
  echo 'COMMIT;' >&3
fi
wait_until 60 is_query_true "$TARGET_PORT" 'SELECT count(*) = 10 FROM invoice' || abort_setup "the row is not restored: $(tail -3 repair.log)"
finding=$(contains_pattern 'WARNING: +log_role ran as' source.log) && report_fault "$(head -1 <<<"$finding")"
report_success "the function ran only as the owner"
