#!/bin/bash
# Trigger: a client changes the default of a column without a break while a cutover runs. CONTROL=1 sends UPDATE instead.
# EXPECTED: the cutover succeeds.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE shipment (id int PRIMARY KEY, weight int); INSERT INTO shipment VALUES (1);'
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 8s <<'PYTHON'
import itertools, os, subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

client, cutover = Client(sys.argv[1]), None
for number in itertools.count():
    client.require_query('UPDATE shipment SET id = 1' if os.environ.get('CONTROL') == '1' else f'ALTER TABLE shipment ALTER weight SET DEFAULT {number}')
    if number == 100:
        cutover = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if cutover and cutover.poll() is not None:
        break
output = cutover.stdout.read()
if cutover.returncode == 0:
    report_fault_gone('the cutover succeeded')
reasons = [text for text in ('the table definitions are being read', 'behind the primary', 'no checkpoint has matched') if text in output]
assert reasons, output
report_fault_exists(f'the cutover was refused: {reasons[0]}')
PYTHON
