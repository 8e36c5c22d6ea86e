#!/bin/bash
# Transaction mode. While a client has a transaction open, configuration management runs ALTER ROLE ... PASSWORD with the unchanged password.
# docs/runbook.md says "Change an application's password on the primary, as usual". CONTROL=1 leaves out ALTER ROLE.
# EXPECTED: the open transaction commits, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE ROLE terminal LOGIN PASSWORD 'terminal';
CREATE TABLE scan (id int PRIMARY KEY); GRANT ALL ON scan TO terminal;
SQL
start_migration
run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
client.require_query('BEGIN; INSERT INTO scan VALUES (1)')
if os.environ.get('CONTROL') != '1':
    Client(sys.argv[2]).require_query("ALTER ROLE terminal PASSWORD 'terminal'")
time.sleep(5)
if errors := client.run_query('COMMIT')[1]:
    report_fault_exists(f'the transaction was rolled back: {errors[0]}')
report_fault_gone('the transaction committed')
PYTHON
