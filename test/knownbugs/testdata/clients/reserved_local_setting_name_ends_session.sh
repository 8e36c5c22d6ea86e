#!/bin/bash
# Trigger: in transaction mode, set_config($1, 'x', true) defines a name under the prefix of a library that the backend has not loaded yet
# (plpgsql.nosuch), and a cutover follows. CONTROL=1 uses app.nosuch.
# EXPECTED: the session continues after the cutover.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<<'CREATE TABLE shipment (id int PRIMARY KEY);'
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

client = Client(sys.argv[1])
name = b'app.nosuch' if os.environ.get('CONTROL') == '1' else b'plpgsql.nosuch'
client.socket.sendall(encode_message(b'P', b"\0SELECT set_config($1, 'x', true)\0\0\0") +
                      encode_message(b'B', bytes(4) + struct.pack('!HI', 1, len(name)) + name + bytes(2)) +
                      encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
assert not client.read_result()[1]
subprocess.run(sys.argv[2:], check=True, capture_output=True)
Client(sys.argv[1]).require_query("DO 'BEGIN END'")
if errors := client.run_query('SELECT 1')[1]:
    report_fault_exists(f'after the cutover, SELECT 1 failed with {errors[0]}')
report_fault_gone('the session continues')
PYTHON
