#!/bin/bash
# Trigger: a session has selected an enum column. After a cutover it runs a query that names a column regtype.
# CONTROL=1 names another column.
# EXPECTED: the query succeeds, because it reads no object ID.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TYPE state AS ENUM ('booked');
CREATE TABLE shipment (id int PRIMARY KEY, state state, note text, regtype text);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
client.require_query('SELECT state FROM shipment')
subprocess.run(sys.argv[2:], check=True, capture_output=True)
column = 'note' if os.environ.get('CONTROL') == '1' else 'regtype'
result = client.run_query(f"SELECT count(*) FROM shipment WHERE {column} = 'a'")
if result == (['0'], []):
    report_fault_gone('the query succeeded')
assert result[1][0].startswith('57P01'), result
report_fault_exists(f'the query gave {result}')
PYTHON
