#!/bin/bash
# Session mode. The view sample calls setseed. Clients never use it, but name a table's column sample after a comma: in an INSERT's
# column list, an UPDATE, an ORDER BY, and a select list after a call. CONTROL=1 names the view sampled_inspection.
# EXPECTED: every session survives a cutover.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

view_name=sample
[ "${CONTROL:-}" = 1 ] && view_name=sampled_inspection
create_cluster <<SQL
CREATE TABLE inspection (id int PRIMARY KEY, sample text);
CREATE VIEW $view_name AS SELECT id FROM inspection, (SELECT setseed(0.5)::text) AS seed ORDER BY random() LIMIT 10;
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory/lagproof.yaml" <<'PYTHON'
import subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

clients = {sql: Client(sys.argv[1]) for sql in [
    "INSERT INTO inspection (id, sample) VALUES (1, 'a')", "UPDATE inspection SET id = 2, sample = 'b'",
    'SELECT id FROM inspection ORDER BY id, sample', 'SELECT count(*), sample FROM inspection GROUP BY 2']}
for sql, client in clients.items():
    client.require_query(sql)
subprocess.run([sys.argv[2], '--config', sys.argv[3], 'cutover', '--to', 'cloud-a', '--timeout', '40s'], check=True)
ended = [sql for sql, client in clients.items() if client.run_query('SELECT 1')[1]]
report_fault_exists(f'the cutover ended the sessions of {ended}') if ended else report_fault_gone('every session has moved')
PYTHON
