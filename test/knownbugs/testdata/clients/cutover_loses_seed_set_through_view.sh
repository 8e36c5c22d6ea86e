#!/bin/bash
# A session reads a view whose function calls setseed, and calls random after a cutover. CONTROL=1 leaves the cutover out.
# EXPECTED: random continues the seeded series, the session ends with 57P01, or the cutover is refused with the cause.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY);
CREATE FUNCTION begin_sample() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM setseed(0.25); RETURN 1; END $$;
CREATE VIEW sample_start AS SELECT begin_sample() AS result;
SQL
start_migration 'begin_sample|setseed'
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory/lagproof.yaml" <<'PYTHON'
import os, re, subprocess, sys
from gateway_client import Client, report_fault_exists, report_fault_gone

gateway_dsn, binary_path, configuration_path = sys.argv[1:]
setup_statements, query = ['SELECT result FROM sample_start'], 'SELECT random()'
reference, client = Client(gateway_dsn), Client(gateway_dsn)
for statement in setup_statements:
    reference.require_query(statement)
    client.require_query(statement)
expected_rows = reference.require_query(query)
reference.close()
if os.environ.get('CONTROL') != '1':
    cutover = subprocess.run([binary_path, '--config', configuration_path, 'cutover', '--to', 'cloud-a', '--timeout', '30s'],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(cutover.stdout)
    if cutover.returncode == 3 and re.search('begin_sample|setseed', cutover.stdout):
        report_fault_gone('the cutover is refused and names the cause')
    if cutover.returncode != 0:
        sys.exit(f'cutover exited with status {cutover.returncode}')
rows, errors = client.run_query(query)
if errors and errors[0].startswith(('57P01',)):
    report_fault_gone(f'the client is told that its state did not move: {errors[0]}')
if (rows, errors) != (expected_rows, []):
    report_fault_exists(f'the session continued, and {query} gave {errors or rows}; without the cutover it gives {expected_rows}')
report_fault_gone('the session kept its state')
PYTHON
