#!/bin/bash
# Trigger: a session makes local assignments with set_config($1, 'x', true) to 1,001 names, and reads the last one after a cutover.
# CONTROL=1 uses 1,000 names.
# EXPECTED: the setting is still defined and empty, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE shipment (id int PRIMARY KEY);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
for index in range(1000 if os.environ.get('CONTROL') == '1' else 1001):
    name = f'request.cookie{index}'
    client.socket.sendall(encode_message(b'P', b"\0SELECT set_config($1, 'x', true)\0\0\0") +
                          encode_message(b'B', bytes(4) + struct.pack('!HI', 1, len(name)) + name.encode() + bytes(2)) +
                          encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
    assert not client.read_result()[1]
subprocess.run(sys.argv[2:], check=True, capture_output=True)
if errors := client.run_query(f"SELECT current_setting('{name}')")[1]:
    report_fault_exists(f'reading {name} failed with {errors[0]}')
report_fault_gone(f'{name} is still defined')
PYTHON
