#!/bin/bash
# Trigger: a session has read the object ID of an enum, and after a cutover runs COPY ... TO STDOUT (FORMAT binary) of an array of it.
# CONTROL=1 leaves out the cutover.
# EXPECTED: the session continues, and the array has the element ID that it has learned, as in a binary SELECT.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE earlier_migration (id serial PRIMARY KEY, note text); DROP TABLE earlier_migration;
CREATE TYPE state AS ENUM ('booked', 'delivered');
CREATE TABLE shipment (id int PRIMARY KEY, states state[]);
INSERT INTO shipment VALUES (1, '{booked,delivered}');
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, format_error, report_fault_exists, report_fault_gone

# The file header, the field count, the field size, the dimension count and the flags precede the element ID.
ELEMENT_ID_OFFSET = 19 + 2 + 4 + 4 + 4
client = Client(sys.argv[1])
learned_id = int(client.require_query("SELECT oid FROM pg_type WHERE typname = 'state'")[0])
if os.environ.get('CONTROL') != '1':
    subprocess.run(sys.argv[2:], check=True, capture_output=True)
client.send_query('COPY shipment (states) TO STDOUT (FORMAT binary)')
data = b''
while (message := client.read_message())[0] != b'Z':
    if message[0] == b'E':
        assert format_error(message[1]).startswith('08007'), format_error(message[1])
        report_fault_exists(f'COPY ended the session with {format_error(message[1])}')
    data += message[1] if message[0] == b'd' else b''
element_id, = struct.unpack_from('!I', data, ELEMENT_ID_OFFSET)
if element_id == learned_id:
    report_fault_gone(f'the element ID is {learned_id}')
report_fault_exists(f'the session knows the enum as {learned_id}, and COPY sent the element ID {element_id}')
PYTHON
