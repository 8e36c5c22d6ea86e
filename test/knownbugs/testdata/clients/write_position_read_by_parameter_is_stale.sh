#!/bin/bash
# A client runs SHOW lagproof.write_position, commits an insert, and reads the setting with current_setting($1) in a prepared statement.
# CONTROL=1 passes the name as a literal.
# EXPECTED: the read fails, or its position follows the insert.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
run_client_program "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, struct, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
earlier_position = int(client.require_query('SHOW lagproof.write_position')[0])
client.require_query('INSERT INTO invoice VALUES (1)')
name = b'lagproof.write_position'
query, parameters = b'SELECT current_setting($1)', struct.pack('!HI', 1, len(name)) + name
if os.environ.get('CONTROL') == '1':
    query, parameters = b"SELECT current_setting('%s')" % name, struct.pack('!H', 0)
client.socket.sendall(encode_message(b'P', b'\0' + query + b'\0\0\0') + encode_message(b'B', b'\0\0\0\0' + parameters + b'\0\0')
                      + encode_message(b'E', b'\0\0\0\0\0') + encode_message(b'S', b''))
rows, errors = client.read_result()
if errors and (errors[0].startswith('57P03') or 'write_position' not in errors[0]):
    raise RuntimeError(errors[0])
if errors or rows == ['unknown']:
    report_fault_gone(f'the read returns no position: {errors or rows}')
(report_fault_gone if int(rows[0]) > earlier_position else report_fault_exists)(
    f'the position is {earlier_position} before the insert and {rows[0]} after its commit')
PYTHON
