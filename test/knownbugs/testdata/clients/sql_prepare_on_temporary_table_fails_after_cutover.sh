#!/bin/bash
# A session runs SQL PREPARE on a temporary table that each of its transactions creates with ON COMMIT DROP. A cutover happens
# between two transactions. CONTROL=1 leaves out the cutover.
# EXPECTED: EXECUTE still succeeds, or the session ends with 57P01.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE SCHEMA north; CREATE TABLE north.shipment (id int PRIMARY KEY); INSERT INTO north.shipment VALUES (1);'
start_migration
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory/lagproof.yaml" <<'PYTHON'
import os, subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

gateway_dsn, binary_path, configuration_path = sys.argv[1:]
client = Client(gateway_dsn)
begin_sql = 'BEGIN; CREATE TEMP TABLE shipment ON COMMIT DROP AS TABLE north.shipment'
client.require_query(begin_sql)
client.require_query('PREPARE count_shipments (int) AS SELECT count(*) FROM shipment WHERE id > $1')
client.require_query('COMMIT')
if os.environ.get('CONTROL') != '1':
    subprocess.run([binary_path, '--config', configuration_path, 'cutover', '--to', 'cloud-a', '--timeout', '30s'], check=True)
_, errors = client.run_query(begin_sql)
if errors and errors[0].startswith('57P01'):
    report_fault_gone(f'the client is told that its state did not move: {errors[0]}')
if errors:
    sys.exit(f'the transaction failed: {errors[0]}')
rows, errors = client.run_query('EXECUTE count_shipments (0)')
if (rows, errors) != (['1'], []):
    report_fault_exists(f'the session continued, and EXECUTE gave {errors or rows} instead of 1')
report_fault_gone('EXECUTE succeeded')
PYTHON
