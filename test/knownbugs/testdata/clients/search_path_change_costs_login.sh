#!/bin/bash
# Transaction mode. One client runs 30 requests of a schema-per-tenant application: SET search_path, a query, RESET search_path. The database
# has no function. CONTROL=1 assigns work_mem instead.
# EXPECTED: the requests use at most 5 backends.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE ROLE terminal LOGIN PASSWORD 'terminal';
CREATE SCHEMA tenant; CREATE TABLE tenant.item (id int PRIMARY KEY); GRANT USAGE ON SCHEMA tenant TO terminal;
SQL
start_migration
run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" <<'PYTHON'
import os, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

name, value = ('work_mem', "'9MB'") if os.environ.get('CONTROL') == '1' else ('search_path', 'tenant')
client, process_ids = Client(sys.argv[1]), set()
for _ in range(30):
    client.require_query(f'SET {name} = {value}')
    process_ids.update(client.require_query('SELECT pg_backend_pid()'))
    client.require_query(f'RESET {name}')
(report_fault_exists if len(process_ids) > 5 else report_fault_gone)(f'the queries of 30 requests ran on {len(process_ids)} backends')
PYTHON
