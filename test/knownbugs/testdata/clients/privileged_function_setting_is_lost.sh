#!/bin/bash
# In transaction mode, an unprivileged client calls a SECURITY DEFINER function that runs SET log_statement = none. Another client
# then uses the server connection. CONTROL=1 leaves out that client.
# EXPECTED: the first client keeps the value, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction --set gateway.pool_size=1 --postgres-setting log_statement=ddl <<SQL
CREATE TABLE scan (id int PRIMARY KEY);
CREATE ROLE terminal LOGIN PASSWORD 't';
CREATE FUNCTION store_secret() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN SET log_statement = none; END';
SQL
run_client_program "$(get_role_endpoint onprem gateway terminal t)" <<'PYTHON'
import os, sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

client, other = Client(sys.argv[1]), Client(sys.argv[1])
time.sleep(3)
client.require_query('SELECT store_secret()')
if os.environ.get('CONTROL') != '1':
    other.require_query('SELECT 1')
value, = client.require_query('SHOW log_statement')
(report_fault_gone if value == 'none' else report_fault_exists)(f'log_statement is {value}')
PYTHON
