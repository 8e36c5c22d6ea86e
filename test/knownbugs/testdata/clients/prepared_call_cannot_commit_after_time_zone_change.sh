#!/bin/bash
# PostgreSQL 18, transaction mode. A client prepares CALL close_day('2027-01-08'), whose procedure commits, and then sets
# its TimeZone. Another client uses the server connection, and the first executes its statement. CONTROL=1 leaves out the SET.
# EXPECTED: the call succeeds, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --postgres-bin "$LAGPROOF_POSTGRES18_BIN" --set gateway.pool_mode=transaction --set gateway.pool_size=1 <<'SQL'
CREATE TABLE closed_day (id serial PRIMARY KEY, day date);
CREATE PROCEDURE close_day(day date) LANGUAGE plpgsql AS 'BEGIN INSERT INTO closed_day (day) VALUES (day); COMMIT; END';
SQL
start_migration
run_client_program "$(get_endpoint onprem dsn)" "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

def run_batch(client, *messages):
    client.socket.sendall(b''.join(encode_message(*message) for message in [*messages, (b'S', b'')]))
    return client.read_result()[1]

def run_calls(dsn):
    client, other = Client(dsn), Client(dsn)
    execution = (b'B', b'\0call\0' + bytes(6)), (b'E', bytes(5))
    assert not run_batch(client, (b'P', b"call\0CALL close_day('2027-01-08')\0\0\0"), *execution)
    if os.environ.get('CONTROL') != '1':
        client.require_query("SET TimeZone = 'Asia/Tokyo'")
    errors = []
    for _ in range(3):
        other.require_query('SELECT 1')
        errors += run_batch(client, *execution)
    return errors

assert not run_calls(sys.argv[1]), 'the call fails on a direct connection'
errors = run_calls(sys.argv[2])
report_fault_exists(f'{len(errors)} of 3 calls failed: {errors[0]}') if errors else report_fault_gone('all calls succeeded')
PYTHON
