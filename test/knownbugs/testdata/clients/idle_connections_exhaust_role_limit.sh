#!/bin/bash
# Transaction mode with the default pool_size. A role has CONNECTION LIMIT 20. Two clients at a time log in, run one query each and disconnect.
# CONTROL=1 leaves out the limit.
# EXPECTED: every login succeeds, as on direct connections; at most two clients are ever connected.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

connection_limit=20
[ "${CONTROL:-}" = 1 ] && connection_limit=-1
create_cluster --set gateway.pool_mode=transaction <<SQL
CREATE ROLE terminal LOGIN PASSWORD 'terminal' CONNECTION LIMIT $connection_limit;
CREATE TABLE scan (id int PRIMARY KEY);
SQL
start_migration
run_lagproof check | grep -iE 'terminal|limit'
run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" <<'PYTHON'
import sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

errors = []
for _ in range(50):
    clients = []
    try:
        for _ in range(2):
            clients.append(Client(sys.argv[1]))
        for client in clients:
            client.require_query('SELECT 1')
    except ConnectionError as error:
        errors.append(str(error))
    for client in clients:
        client.close()
    time.sleep(0.1)
if errors:
    report_fault_exists(f'{len(errors)} of 50 pairs of clients were refused: {errors[0]}')
report_fault_gone('all 100 logins succeeded')
PYTHON
