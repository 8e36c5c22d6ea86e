#!/bin/bash
# Transaction mode. A client prepares an INSERT with a timestamptz literal, sets another TimeZone and analyzes the table, after
# which PostgreSQL converts the literal again. Another client runs a query before the next execution; CONTROL=1 leaves that out.
# EXPECTED: the gateway stores the same value as a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction --set gateway.pool_size=1 <<'SQL'
CREATE SCHEMA london CREATE TABLE invoice (id serial PRIMARY KEY, due_at timestamptz);
SQL
start_migration
run_client_program "$(get_endpoint onprem dsn)" "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

def run_batch(client, *messages):
    client.socket.sendall(b''.join(encode_message(*message) for message in [*messages, (b'S', b'')]))
    errors = client.read_result()[1]
    assert not errors, errors

def store_due_time(dsn):
    client, other = Client(dsn), Client(dsn)
    execution = (b'B', b'\0insert\0' + bytes(6)), (b'E', bytes(5))
    client.require_query("SET search_path = london; SET TimeZone = 'Europe/London'")
    run_batch(client, (b'P', b"insert\0INSERT INTO invoice (due_at) VALUES ('2027-02-01 00:00')\0\0\0"), *execution)
    client.require_query("SET TimeZone = 'Asia/Tokyo'; ANALYZE invoice")
    if os.environ.get('CONTROL') != '1':
        other.require_query('SELECT 1')
    run_batch(client, *execution)
    return client.require_query('SELECT due_at FROM invoice ORDER BY id DESC LIMIT 1')[0]

expected, actual = store_due_time(sys.argv[1]), store_due_time(sys.argv[2])
(report_fault_gone if actual == expected else report_fault_exists)(f'the gateway stored {actual}, a direct connection {expected}')
PYTHON
