#!/bin/bash
# The source has 600 tables, and a job renames one unused type about ten times a second, from before `start`. No table is locked or changed.
# CONTROL=1 runs no such job.
# EXPECTED: the target gets the schema within 5 runs of pg_dump.
source "$(dirname "$0")/../lib/own_servers.sh"

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
for number in $(seq 600); do
  echo "CREATE TABLE depot_$number (id serial PRIMARY KEY, code text UNIQUE, amount numeric CHECK (amount > 0));"
done >schema.sql
PGOPTIONS='-c synchronous_commit=off' run_setup_sql "$SOURCE_PORT" -f schema.sql -c "CREATE TYPE state_0 AS ENUM ('open')"
# The wrapper records the arguments of each run, and executes the real pg_dump.
printf '#!/bin/bash\necho "$*" >>%q\nexec %q "$@"\n' "$WORK_DIRECTORY/dump_runs.log" "$POSTGRES15_BIN/pg_dump" >pg_dump
chmod 755 pg_dump; touch dump_runs.log
initialize_nodes --set "schema.pg_dump=$WORK_DIRECTORY/pg_dump"
if [ "${CONTROL:-}" != 1 ]; then
  for number in $(seq 4000); do echo "ALTER TYPE state_$((number - 1)) RENAME TO state_$number; SELECT pg_sleep(0.1);"; done >job.sql
  PGOPTIONS='-c synchronous_commit=off' start_process job.log "$POSTGRES15_BIN/psql" -Xq -v ON_ERROR_STOP=1 -p "$SOURCE_PORT" -f job.sql -o /dev/null
fi
run_start
has_schema() { is_query_true "$TARGET_PORT" "SELECT to_regclass('depot_600') IS NOT NULL"; }
count_dump_runs() { grep -c -- --snapshot dump_runs.log; }
has_schema_or_sixth_run() { has_schema || [ "$(count_dump_runs)" -gt 5 ]; }
wait_until 90 has_schema_or_sixth_run || abort_setup "the target has no schema after $(count_dump_runs) runs of pg_dump"
[ -s job.log ] && abort_setup "the job failed: $(<job.log)"
has_schema && report_success "the target has the schema"
save_status
contains_pattern 'schema changed while pg_dump ran' status.log nodes.log || { cat status.log; tail -n 20 nodes.log; abort_setup "the copy waits for another reason"; }
report_fault "the target has no schema after 5 runs of pg_dump, because each dump is discarded"
