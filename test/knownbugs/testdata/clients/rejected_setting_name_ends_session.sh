#!/bin/bash
# Trigger: in transaction mode, set_config($1, $2, false) gets a name that is not valid UTF-8, and the server rejects it.
# CONTROL=1 uses a valid name.
# EXPECTED: only that statement fails, and the session continues.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE TABLE shipment (id int PRIMARY KEY);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
name = 'app.café'.encode('utf-8' if os.environ.get('CONTROL') == '1' else 'latin-1')
client.socket.sendall(encode_message(b'P', b"\0SELECT set_config($1, 'x', false)\0\0\0") +
                      encode_message(b'B', bytes(4) + struct.pack('!HI', 1, len(name)) + name + bytes(2)) +
                      encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
client.read_result()
try:
    errors = client.run_query('SET work_mem = 1234')[1] + client.run_query('SELECT 1')[1]
except OSError as error:
    errors = [error]
if errors:
    report_fault_exists(f'the next statements failed with {errors[0]}')
report_fault_gone('the session continues')
PYTHON
