#!/bin/bash
# The source has PostgreSQL 15 and the target 18. A session has run SET work_mem and SET force_parallel_mode, which version 16 renamed.
# POOL_MODE selects the pool mode. CONTROL=1 leaves out force_parallel_mode.
# EXPECTED: `cutover --dry-run` names a session that the cutover will end, and it ends with 57P01 (GW-5).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set "gateway.pool_mode=${POOL_MODE:-session}" \
  --postgres-bin "cloud-a:${LAGPROOF_POSTGRES18_BIN:?}" <<'SQL'
CREATE TABLE scan (id int PRIMARY KEY);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory" <<'PYTHON'
import os, subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

dsn, binary, directory = sys.argv[1:]
command = [binary, '--config', f'{directory}/lagproof.yaml', 'cutover', '--to', 'cloud-a', '--timeout', '90s']
client = Client(dsn, application_name='nightly_report')
client.require_query('SET work_mem = 8192' + ('' if os.environ.get('CONTROL') == '1' else '; SET force_parallel_mode = off'))
dry_run = subprocess.run(command + ['--dry-run'], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True).stdout
print(dry_run)
subprocess.run(command, check=True)
_, errors = client.run_query('SELECT 1')
if errors and ('nightly_report' not in dry_run or not errors[0].startswith('57P01')):
    report_fault_exists(f'named by the dry run: {"nightly_report" in dry_run}; the session ended with {errors[0]}')
report_fault_gone('the session continues, or the dry run named it')
PYTHON
