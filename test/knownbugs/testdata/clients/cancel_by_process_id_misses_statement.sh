#!/bin/bash
# A client cancels its slow INSERT from a second connection with pg_cancel_backend and the process ID of BackendKeyData, as Knex does
# for timeout(milliseconds, {cancel: true}). The trigger is an earlier cutover, in session mode. POOL_MODE=transaction makes that mode
# the trigger instead, without a cutover. CONTROL=1 uses session mode and no cutover.
# EXPECTED: as on a direct connection, the INSERT fails with 57014 and stores nothing; or pg_cancel_backend fails with an error.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

pool_mode=${POOL_MODE:-session} has_cutover=0
[ "${CONTROL:-}" = 1 ] && pool_mode=session
[ "${CONTROL:-}" != 1 ] && [ "$pool_mode" = session ] && has_cutover=1
create_cluster --set "gateway.pool_mode=$pool_mode" <<'SQL'
CREATE ROLE billing LOGIN PASSWORD 'billing';
CREATE TABLE invoice (id int PRIMARY KEY);
GRANT ALL ON invoice TO billing;
SQL
start_migration
run_client_program "$(get_role_endpoint onprem gateway billing billing)" $has_cutover \
  "$lagproof_binary" --config "$cluster_directory/lagproof.yaml" cutover --to cloud-a --timeout 60s <<'PYTHON'
import struct, subprocess, sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone

class ProcessIdClient(Client):
    def read_message(self):
        kind, body = super().read_message()
        if kind == b'K':
            self.process_id = struct.unpack('!I', body[:4])[0]
        return kind, body

worker = ProcessIdClient(sys.argv[1], application_name='worker')
worker.require_query('SELECT 1')
if sys.argv[2] == '1':
    subprocess.run(sys.argv[3:], check=True, capture_output=True)
canceller = Client(sys.argv[1])
worker.send_query('INSERT INTO invoice SELECT 1 FROM pg_sleep(6)')
deadline = time.monotonic() + 4
while not canceller.require_query("SELECT 1 FROM pg_stat_activity WHERE application_name = 'worker' AND wait_event = 'PgSleep'"):
    assert time.monotonic() < deadline, 'the INSERT did not start'
cancel_rows, cancel_errors = canceller.run_query(f'SELECT pg_cancel_backend({worker.process_id})')
insert_errors = worker.read_result()[1]
if cancel_errors:
    report_fault_gone(f'pg_cancel_backend failed with {cancel_errors[0]}')
row_count = canceller.require_query('SELECT count(*) FROM invoice')[0]
if row_count == '0' and insert_errors and insert_errors[0].startswith('57014'):
    report_fault_gone('the INSERT was cancelled')
assert row_count == '1' and cancel_rows == ['f'], (row_count, cancel_rows, insert_errors)
report_fault_exists(f'pg_cancel_backend({worker.process_id}) found no backend and raised no error, and the INSERT committed')
PYTHON
