#!/bin/bash
# Trigger: a session has read the object ID of an enum, and after a cutover runs COPY ... TO STDOUT (FORMAT binary) of a range over a
# composite type with a field of that enum. CONTROL=1 leaves out the cutover.
# EXPECTED: the field has the type ID that the session has learned, as in a binary SELECT; or the session ends with 08007.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE earlier_migration (id serial PRIMARY KEY, note text); DROP TABLE earlier_migration;
CREATE TYPE state AS ENUM ('booked', 'delivered');
CREATE TYPE stage AS (state state, day int);
CREATE TYPE stage_range AS RANGE (subtype = stage);
CREATE TABLE shipment (id int PRIMARY KEY, stages stage_range);
INSERT INTO shipment VALUES (1, stage_range(ROW('booked', 1), ROW('delivered', 2)));
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, format_error, report_fault_exists, report_fault_gone

# The file header, the column count, the column size, the range's flags, the bound's size and its field count precede the field's ID.
FIELD_ID_OFFSET = 19 + 2 + 4 + 1 + 4 + 4
client = Client(sys.argv[1])
learned_id = int(client.require_query("SELECT oid FROM pg_type WHERE typname = 'state'")[0])
if os.environ.get('CONTROL') != '1':
    subprocess.run(sys.argv[2:], check=True, capture_output=True)
client.send_query('COPY shipment (stages) TO STDOUT (FORMAT binary)')
data = b''
while (message := client.read_message())[0] != b'Z':
    if message[0] == b'E':
        assert format_error(message[1]).startswith('08007'), format_error(message[1])
        report_fault_gone('the session ended with 08007')
    data += message[1] if message[0] == b'd' else b''
field_id, = struct.unpack_from('!I', data, FIELD_ID_OFFSET)
if field_id == learned_id:
    report_fault_gone(f'the type ID of the field is {learned_id}')
report_fault_exists(f'the session knows the enum as {learned_id}, and COPY sent the type ID {field_id}')
PYTHON
