#!/bin/bash
# Transaction mode. One procedural block of an administrator creates the extension isn and drops it again, so its backend reports no
# statistics in between. Meanwhile client A calls isn_weak(true), which PostgreSQL 15 keeps in the library's memory. Client B then receives A's
# backend for a transaction, during which the block creates the extension again. CONTROL=1 leaves out A's call.
# EXPECTED: B's invalid ISBN is refused. No library memory passes between clients (GW-9).
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE ROLE terminal LOGIN PASSWORD 'terminal';
CREATE TABLE step (number int PRIMARY KEY);
SQL
run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" "$(get_endpoint onprem dsn)" <<'PYTHON'
import os, sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

first, second, administrator, controller = Client(sys.argv[1]), Client(sys.argv[1]), Client(sys.argv[2]), Client(sys.argv[2])
controller.require_query('SELECT pg_advisory_lock(1), pg_advisory_lock(2)')
first.require_query('SELECT 1')
administrator.send_query("""DO $$ BEGIN CREATE EXTENSION isn; COMMIT; PERFORM pg_advisory_lock(1);
    DROP EXTENSION isn; COMMIT; PERFORM pg_advisory_lock(2); CREATE EXTENSION isn; END $$""")
time.sleep(1)
first.require_query('SELECT 1' if os.environ.get('CONTROL') == '1' else 'SELECT isn_weak(true)')
controller.require_query('SELECT pg_advisory_unlock(1)')
time.sleep(1)
second.require_query('BEGIN')
controller.require_query('SELECT pg_advisory_unlock(2)')
if errors := administrator.read_result()[1]:
    sys.exit(errors[0])
rows, errors = second.run_query("SELECT '978-0-393-04002-1'::isbn13")
if rows:
    report_fault_exists(f"client B's invalid ISBN was accepted as {rows[0]}, because client A had called isn_weak(true)")
if 'check digit' not in errors[0]:
    sys.exit(errors[0])
report_fault_gone(f'client B received {errors[0]}')
PYTHON
