#!/bin/bash
# Transaction mode. A client logs in with application_name=depot7 and calls a function that runs RESET ALL. In the same
# transaction, a column default then stores application_name. CONTROL=1 leaves out the call.
# EXPECTED: the row has depot7, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE TABLE scan (id int PRIMARY KEY, terminal text DEFAULT current_setting('application_name'));
CREATE FUNCTION reset_session() RETURNS void LANGUAGE plpgsql AS 'BEGIN RESET ALL; END';
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

client = Client(sys.argv[1], application_name='depot7')
if os.environ.get('CONTROL') != '1':
    client.require_query('BEGIN; SELECT reset_session()')
terminal = client.require_query('INSERT INTO scan (id) VALUES (1) RETURNING terminal')[0]
(report_fault_gone if terminal == 'depot7' else report_fault_exists)(f'the row stores application_name {terminal!r}')
PYTHON
