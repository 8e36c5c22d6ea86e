#!/bin/bash
# Trigger: in transaction mode, a session that has read pg_type prepares a statement that returns a composite type. Another session changes the
# column to another composite type and drops the old one. The statement's next use follows a cutover. CONTROL=1 keeps the old type.
# EXPECTED: 0A000 "cached plan must not change result type", as on a direct connection, because the client decodes with the old description.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE TABLE earlier_migration (id serial PRIMARY KEY, note text); DROP TABLE earlier_migration;
CREATE TYPE old_size AS (width int, height int); CREATE TYPE new_size AS (height int, width int);
CREATE TABLE parcel (id int PRIMARY KEY, size old_size); INSERT INTO parcel VALUES (1, (10, 20));
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, subprocess, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

def execute_statement(parse=b''):
    client.socket.sendall(parse + encode_message(b'B', b'\0list\0' + bytes(6)) + encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
    return client.read_result()

client, administrator = Client(sys.argv[1]), Client(sys.argv[1])
client.require_query("SELECT oid FROM pg_type WHERE typname = 'old_size'")
assert execute_statement(encode_message(b'P', b'list\0SELECT size FROM parcel\0\0\0') + encode_message(b'D', b'Slist\0')) == (['(10,20)'], [])
administrator.require_query('ALTER TABLE parcel ALTER size TYPE new_size USING ((size).height, (size).width)::new_size')
if os.environ.get('CONTROL') != '1':
    administrator.require_query('DROP TYPE old_size')
subprocess.run(sys.argv[2:], check=True, capture_output=True)
rows, errors = execute_statement()
if rows:
    report_fault_exists(f'the statement that was described as (width, height) = (10,20) returned {rows[0]} without an error')
assert errors[0].startswith('0A000'), errors
report_fault_gone(errors[0])
PYTHON
