#!/bin/bash
# Transaction mode. A client creates a statement with a Parse message, another client uses the connection, and the first runs the
# statement with SQL EXECUTE. CONTROL=1 selects session mode.
# EXPECTED: EXECUTE returns the row, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

pool_mode=transaction
[ "${CONTROL:-}" != 1 ] || pool_mode=session
create_cluster --set gateway.pool_mode=$pool_mode --set gateway.pool_size=1 <<<'CREATE TABLE shipment (id int PRIMARY KEY);'
start_migration
run_client_program "$(get_endpoint onprem gateway)" <<'PYTHON'
import sys
from gateway_client import Client, encode_message, report_fault_exists, report_fault_gone

client, other = Client(sys.argv[1]), Client(sys.argv[1])
client.socket.sendall(encode_message(b'P', b'answer\0SELECT 42\0\0\0') + encode_message(b'S', b''))
assert not client.read_result()[1]
other.require_query('SELECT 1')
result = client.run_query('EXECUTE answer')
if result == (['42'], []):
    report_fault_gone('EXECUTE found the statement')
assert result[1][0].startswith('26000'), result
report_fault_exists(f'EXECUTE gave {result}')
PYTHON
