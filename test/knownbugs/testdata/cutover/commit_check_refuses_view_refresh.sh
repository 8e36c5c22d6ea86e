#!/bin/bash
# On the source, lagproof's role has the four documented grants and is no superuser. The application refreshes a materialized view
# whose function writes an audit row. CONTROL=1 also grants pg_signal_backend, so the fence queues no commit check.
# EXPECTED: the refresh succeeds after start, as it did before.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

grant_sql=; [ "${CONTROL:-0}" = 1 ] && grant_sql='GRANT pg_signal_backend TO lagproof;'
create_cluster <<SQL
CREATE ROLE billing;
CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE billing;
GRANT CREATE ON SCHEMA public TO billing;
SET ROLE billing;
CREATE TABLE audit (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
CREATE FUNCTION compute_total() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; RETURN 1; END';
CREATE MATERIALIZED VIEW total AS SELECT compute_total() WITH NO DATA;
RESET ROLE;
ALTER ROLE lagproof NOSUPERUSER;
GRANT CREATE, TEMP ON DATABASE app TO lagproof;
GRANT SET ON PARAMETER session_replication_role TO lagproof;
GRANT pg_read_all_stats, billing TO lagproof;
$grant_sql
SQL
refresh_view() { run_sql_at "$(get_role_endpoint onprem dsn clerk secret)" BEGIN 'REFRESH MATERIALIZED VIEW total' ROLLBACK; }
output=$(refresh_view) || fail_setup "the refresh fails before start: $output"
capture_lagproof start
[ $command_status = 0 ] || fail_setup "start exited with status $command_status"
output=$(refresh_view) && report_fault_gone "the refresh succeeds"
has_text 'deferred trigger' "$output" || fail_setup "the refresh failed for another reason: $output"
report_fault_exists "after start the refresh fails: $(head -n 1 <<<"$output")"
