#!/bin/bash
# PostgreSQL 18, transaction mode. A SECURITY DEFINER login trigger, which start accepts, turns on log_statement for one role.
# Only a superuser can assign that setting. CONTROL=1 assigns work_mem instead.
# EXPECTED: the session has the trigger's value, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

assignment="'log_statement', 'all'"
[ "${CONTROL:-}" = 1 ] && assignment="'work_mem', '5MB'"
create_cluster --postgres-bin "$LAGPROOF_POSTGRES18_BIN" --set gateway.pool_mode=transaction <<SQL
CREATE ROLE audited LOGIN PASSWORD 'audited';
CREATE TABLE scan (id int PRIMARY KEY);
CREATE FUNCTION configure_session() RETURNS event_trigger STABLE SECURITY DEFINER LANGUAGE plpgsql AS \$\$ BEGIN
  IF session_user = 'audited' THEN PERFORM set_config($assignment, false); END IF;
END \$\$;
CREATE EVENT TRIGGER configure_session ON login EXECUTE FUNCTION configure_session();
SQL
start_migration configure_session
query="SELECT current_setting('log_statement') || ' ' || current_setting('work_mem')"
expected=$(run_sql_at "$(get_role_endpoint onprem dsn audited audited)" "$query") || fail_setup "the direct query failed"
actual=$(run_sql_at "$(get_role_endpoint onprem gateway audited audited)" "$query")
[ "$actual" = "$expected" ] && report_fault_gone "the session has $actual"
report_fault_exists "the session has $actual instead of $expected"
