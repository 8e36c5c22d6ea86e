#!/bin/bash
# Trigger: in transaction mode, a session that has never read pg_type has a described statement. After a cutover, another client changes
# its column from one user-defined type to another (citext to ltree) before the session uses it again. CONTROL=1 leaves out the cutover.
# EXPECTED: the statement fails with 0A000, as on a direct connection, and returns no binary value of the other type.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE EXTENSION citext; CREATE EXTENSION ltree;
CREATE TABLE depot (id int PRIMARY KEY, region citext);
INSERT INTO depot VALUES (1, 'europe.oslo');
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import os, struct, subprocess, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

def execute_statement(parse=b''):
    bind = encode_message(b'B', b'\0list\0' + struct.pack('!4H', 0, 0, 1, 1))
    client.socket.sendall(parse + bind + encode_message(b'E', bytes(5)) + encode_message(b'S', b''))
    return client.read_result()

client = Client(sys.argv[1])
result = execute_statement(encode_message(b'P', b'list\0SELECT region FROM depot\0\0\0') + encode_message(b'D', b'Slist\0'))
assert result == (['europe.oslo'], []), result
if os.environ.get('CONTROL') != '1':
    subprocess.run(sys.argv[2:], check=True, capture_output=True)
Client(sys.argv[1]).require_query('ALTER TABLE depot ALTER region TYPE ltree USING region::text::ltree')
rows, errors = execute_statement()
if errors:
    assert errors[0].startswith('0A000'), errors
    report_fault_gone(f'the statement failed with {errors[0]}')
report_fault_exists(f'the statement was described with citext, and returned the ltree value {rows[0]!r}')
PYTHON
