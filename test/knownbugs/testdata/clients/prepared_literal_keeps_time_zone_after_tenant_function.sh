#!/bin/bash
# Transaction mode. A connection with a driver's statement cache serves the tenant london and then the tenant tokyo. It selects each
# tenant with a PL/pgSQL function that runs SET search_path, and sets the tenant's TimeZone. Its prepared INSERT has a timestamptz
# literal, and another client runs a query in between. CONTROL=1 sends SET search_path itself.
# SWITCH=parameter uses set_config($1, $2, true) inside the INSERT's transaction instead.
# EXPECTED: the gateway stores the same value as a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction --set gateway.pool_size=1 <<'SQL'
CREATE SCHEMA london CREATE TABLE invoice (id serial PRIMARY KEY, due_at timestamptz);
CREATE SCHEMA tokyo CREATE TABLE invoice (id serial PRIMARY KEY, due_at timestamptz);
CREATE FUNCTION select_tenant(tenant text) RETURNS void LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE format('SET search_path = %I, public', tenant); END $$;
SQL
start_migration
run_client_program "$(get_endpoint onprem dsn)" "$(get_endpoint onprem gateway)" <<'PYTHON'
import os, struct, sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

def run_batch(client, *messages):
    client.socket.sendall(b''.join(encode_message(*message) for message in [*messages, (b'S', b'')]))
    errors = client.read_result()[1]
    assert not errors, errors

def begin_tenant_transaction(client, tenant, zone):
    client.require_query(f"SET TimeZone = '{zone}'")
    client.require_query('BEGIN')
    if os.environ.get('CONTROL') == '1':
        client.require_query(f'SET search_path = {tenant}, public')
    elif os.environ.get('SWITCH') == 'parameter':
        values = b''.join(struct.pack('!I', len(value)) + value for value in [b'search_path', tenant.encode()])
        run_batch(client, (b'P', b'\0SELECT set_config($1, $2, true)\0\0\0'), (b'B', bytes(5) + b'\2' + values + bytes(2)), (b'E', bytes(5)))
    else:
        client.require_query(f"SELECT select_tenant('{tenant}')")

def store_due_time(dsn):
    client, other = Client(dsn), Client(dsn)
    execution = (b'B', b'\0insert\0' + bytes(6)), (b'E', bytes(5))
    begin_tenant_transaction(client, 'london', 'Europe/London')
    run_batch(client, (b'P', b"insert\0INSERT INTO invoice (due_at) VALUES ('2027-02-01 00:00')\0\0\0"), *execution)
    client.require_query('COMMIT')
    other.require_query('SELECT 1')
    begin_tenant_transaction(client, 'tokyo', 'Asia/Tokyo')
    run_batch(client, *execution)
    client.require_query('COMMIT')
    return client.require_query('SELECT due_at FROM tokyo.invoice ORDER BY id')

store_due_time(sys.argv[1])
expected, actual = store_due_time(sys.argv[2])
(report_fault_gone if actual == expected else report_fault_exists)(f'the gateway stored {actual}, a direct connection {expected}')
PYTHON
