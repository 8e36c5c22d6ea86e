#!/bin/bash
# Trigger: the last transaction before a cutover's pause changes the collation of a column and then prepares SELECT * on that table, while the target's
# apply is late by a second. CONTROL=1 changes the collation before the cutover.
# EXPECTED: the statement, which was prepared after the last DDL, works after the cutover.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE shipment (id int PRIMARY KEY, note text);
INSERT INTO shipment VALUES (1);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory" <<'PYTHON'
import os, subprocess, sys, time
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

dsn, binary, cluster_directory = sys.argv[1:]

def inject_fault(fault):
    subprocess.run([binary, 'dev', 'fault', '--dir', cluster_directory, fault, 'cloud-a-0', '--only', 'process'], check=True, capture_output=True)

def execute_statement(parse=b''):
    client.socket.sendall(parse + encode_message(b'B', b'\0list\0' + bytes(6)) + encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
    return client.read_result()

client = Client(dsn)
ALTER_COLUMN_SQL = 'ALTER TABLE shipment ALTER note TYPE text COLLATE "C"'
is_control = os.environ.get('CONTROL') == '1'
if is_control:
    client.require_query(ALTER_COLUMN_SQL)
    time.sleep(2)
# The attempt waits for this transaction.
client.require_query('BEGIN')
cutover = subprocess.Popen([binary, '--config', f'{cluster_directory}/lagproof.yaml', 'cutover', '--to', 'cloud-a', '--timeout', '60s', '--max-pause', '10s'],
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
for line in cutover.stdout:
    print(line, end='')
    if line.startswith('attempt'):
        break
time.sleep(2.5)
inject_fault('pause')
if not is_control:
    client.require_query(ALTER_COLUMN_SQL)
assert not execute_statement(encode_message(b'P', b'list\0SELECT * FROM shipment\0\0\0'))[1]
assert client.require_query('SHOW lagproof.epoch') == ['1']
client.require_query('COMMIT')
time.sleep(1)
inject_fault('resume')
print(cutover.stdout.read())
assert cutover.wait() == 0, 'cutover failed'
errors = execute_statement()[1]
if errors:
    report_fault_exists(f'after the cutover, the statement failed with {errors[0]}')
report_fault_gone('the statement works after the cutover')
PYTHON
