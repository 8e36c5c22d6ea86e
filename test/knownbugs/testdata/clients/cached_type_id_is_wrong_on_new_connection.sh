#!/bin/bash
# An application process reads the object ID of hstore once and uses it on all later connections, as Django 5.2 (HStoreField) and
# SQLAlchemy 2.1 with psycopg 3 do by default. It opens a new connection after a cutover. CONTROL=1 leaves out the cutover.
# EXPECTED: the new connection accepts the ID as a parameter type and reports it in results; or cutover names the type beforehand.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster <<'SQL'
CREATE TABLE earlier_migration (id serial PRIMARY KEY, note text); DROP TABLE earlier_migration;
CREATE EXTENSION hstore;
CREATE TABLE shipment (id serial PRIMARY KEY, attributes hstore);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

first = Client(sys.argv[1])
cached_id = int(first.require_query("SELECT oid FROM pg_type WHERE oid = to_regtype('hstore')")[0])
first.close()
if os.environ.get('CONTROL') != '1':
    for options in ['--dry-run'], []:
        result = subprocess.run(sys.argv[2:] + options, capture_output=True, text=True)
        if 'hstore' in result.stdout + result.stderr:
            report_fault_gone('cutover names the type')
        assert result.returncode == 0, result.stderr

client = Client(sys.argv[1])
client.send_query('SELECT attributes FROM shipment')
kind, description = client.read_message()
assert kind == b'T' and not client.read_result()[1]
result_id = struct.unpack('!I', description[-12:-8])[0]
value = b'"a"=>"b"'
client.socket.sendall(
    encode_message(b'P', b'\0INSERT INTO shipment (attributes) VALUES ($1)\0' + struct.pack('!HI', 1, cached_id)) +
    encode_message(b'B', bytes(4) + struct.pack('!HI', 1, len(value)) + value + bytes(2)) +
    encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
errors = client.read_result()[1]
if result_id == cached_id and not errors:
    report_fault_gone(f'hstore still has the ID {cached_id}')
report_fault_exists(f'the cached ID of hstore is {cached_id}, results have {result_id}, and the INSERT gave {errors}')
PYTHON
