#!/bin/bash
# Transaction mode, one tenant; no client ever changes search_path. The schema archive has a table invoice, as public has, and a
# function declares invoice%ROWTYPE. No client calls it. Eight clients run 100 queries each. CONTROL=1 names the second table old_invoice.
# EXPECTED: the clients share at most 24 backends (twice pool_size, plus 16), as in the released builds.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

table_name=invoice
[ "${CONTROL:-}" = 1 ] && table_name=old_invoice
create_cluster --set gateway.pool_mode=transaction --set gateway.pool_size=4 <<SQL
CREATE TABLE invoice (id int PRIMARY KEY, amount numeric);
CREATE SCHEMA archive CREATE TABLE $table_name (id int PRIMARY KEY, amount numeric);
CREATE FUNCTION get_amount() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE item invoice%ROWTYPE; BEGIN RETURN item.amount; END';
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" <<'PYTHON'
import sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

clients = [Client(sys.argv[1]) for _ in range(8)]
start_time = time.time()
process_ids = {client.require_query('SELECT pg_backend_pid()')[0] for _ in range(100) for client in clients}
message = f'800 queries took {time.time() - start_time:.1f} s on {len(process_ids)} backends'
(report_fault_exists if len(process_ids) > 24 else report_fault_gone)(message)
PYTHON
