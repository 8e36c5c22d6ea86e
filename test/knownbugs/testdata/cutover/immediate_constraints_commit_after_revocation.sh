#!/bin/bash
# On the source, lagproof's role is no superuser. A superuser's transaction inserts a row, runs SET CONSTRAINTS ALL IMMEDIATE, stays open
# through a partition and a promote, and commits after the old primary has begun to refuse writes. CONTROL=1 omits SET CONSTRAINTS.
# EXPECTED: promote is refused, the commit fails, or its row reaches the new primary.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

# promote_from_cloud runs promote with the routes of cloud-a, like an operator there, and sets command_output and command_status.
promote_from_cloud() {
  local configuration=$cluster_directory/lagproof.yaml
  sed -n '/^  - name: cloud-a$/,/^  - name: cloud-b$/s/^ *\(127[0-9.:]*\): \(.*\)/\/^shards:\/,$s\/\1\\b\/\2\//p' "$configuration" >routes.sed
  sed -f routes.sed "$configuration" >"$cluster_directory/operator.yaml"
  command_output=$(run_until_deadline "$lagproof_binary" --config "$cluster_directory/operator.yaml" promote --to cloud-a --accept-data-loss --timeout 40s 2>&1)
  command_status=$?
  printf '$ lagproof promote (exit status %s)\n%s\n' "$command_status" "$command_output"
}

create_cluster <<'SQL'
CREATE ROLE billing LOGIN PASSWORD 'secret';
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100);
ALTER TABLE account OWNER TO billing;
ALTER ROLE lagproof NOSUPERUSER;
GRANT CREATE, TEMP ON DATABASE app TO lagproof;
GRANT SET ON PARAMETER session_replication_role TO lagproof;
GRANT pg_read_all_stats, pg_signal_backend, billing TO lagproof;
SQL
capture_lagproof start
[ $command_status = 0 ] || fail_setup "start exited with status $command_status"
require_match 2m
client_dsn=$(get_endpoint onprem dsn)
constraints_sql="SET CONSTRAINTS ALL IMMEDIATE;"; [ "${CONTROL:-}" = 1 ] && constraints_sql=
{ echo "SET lagproof.epoch = 1; BEGIN; INSERT INTO account VALUES (2, 5); $constraints_sql SELECT 'inserted';"; wait_until 150 test -e is_released -o ! -d "$work_directory"; echo 'COMMIT;'; } |
  run_until_deadline psql -XAt -v ON_ERROR_STOP=1 "$client_dsn" >client.log 2>&1 &
client_pid=$!
wait_until 15 grep -qs '^inserted' client.log || fail_setup "the client did not insert: $(<client.log)"
inject_fault partition onprem; sleep 3
promote_from_cloud
[ $command_status = 3 ] && has_text 'lease|fenc|still accept|writable' "$command_output" && report_fault_gone "promote is refused while the old primary can write"
[ $command_status = 0 ] || fail_setup "promote exited with status $command_status"
inject_fault heal
is_old_primary_fenced() { has_text 'lagproof fence refused|read-only' "$(run_sql onprem dsn "SET lock_timeout = '1s'" 'SET lagproof.epoch = 1' 'DELETE FROM account WHERE false')"; }
wait_until 40 is_old_primary_fenced || fail_setup "the old primary was not fenced within 40 s"
sleep 2; touch is_released; wait $client_pid; cat client.log
grep -q '^COMMIT' client.log || report_fault_gone "the commit was not acknowledged"
wait_until 5 is_sql_result 1 cloud-a dsn 'SELECT count(*) FROM account WHERE id = 2' && report_fault_gone "the committed row is on the new primary"
report_fault_exists "the old primary acknowledged a commit of epoch 1, 2 s after it had begun to refuse writes; the new primary lacks the row"
