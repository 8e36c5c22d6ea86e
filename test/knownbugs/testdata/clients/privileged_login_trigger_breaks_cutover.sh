#!/bin/bash
# PostgreSQL 18, session mode. A SECURITY DEFINER login trigger, which start accepts, turns on log_statement for one role.
# That role has an idle session during a cutover. CONTROL=1 assigns work_mem instead.
# EXPECTED: the cutover commits, and the session continues.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

assignment="'log_statement', 'all'"
[ "${CONTROL:-}" = 1 ] && assignment="'work_mem', '5MB'"
create_cluster --postgres-bin "$LAGPROOF_POSTGRES18_BIN" --set "gateway.pool_mode=${POOL_MODE:-session}" <<SQL
CREATE ROLE audited LOGIN PASSWORD 'audited';
CREATE TABLE scan (id int PRIMARY KEY);
CREATE FUNCTION configure_session() RETURNS event_trigger STABLE SECURITY DEFINER LANGUAGE plpgsql AS \$\$ BEGIN
  IF session_user = 'audited' THEN PERFORM set_config($assignment, false); END IF;
END \$\$;
CREATE EVENT TRIGGER configure_session ON login EXECUTE FUNCTION configure_session();
SQL
start_migration configure_session
run_client_program "$(get_role_endpoint onprem gateway audited audited)" "$lagproof_binary" "$cluster_directory/lagproof.yaml" <<'PYTHON'
import subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
client.require_query("SET lock_timeout = '5s'")
cutover = subprocess.run([sys.argv[2], '--config', sys.argv[3], 'cutover', '--to', 'cloud-a', '--timeout', '15s'],
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(cutover.stdout)
rows, errors = client.run_query('SHOW log_statement')
message = f'cutover exited with status {cutover.returncode}; the next query gave {errors or rows}'
(report_fault_exists if errors or cutover.returncode else report_fault_gone)(message)
PYTHON
