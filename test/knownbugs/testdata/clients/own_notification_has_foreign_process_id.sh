#!/bin/bash
# A listener ignores its own notifications by comparing their process ID with its own (PQbackendPID, JDBC's getBackendPID), as the documentation
# of NOTIFY recommends. A cutover moves its session. CONTROL=1 leaves out the cutover.
# EXPECTED: its own notification has the process ID that the session received at its login.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2
PATH=/usr/bin:$PATH

create_cluster <<'SQL'
CREATE TABLE scan (id int PRIMARY KEY);
SQL
start_migration
run_client_program "$(get_endpoint onprem gateway)" "$lagproof_binary" "$cluster_directory" <<'PYTHON'
import asyncio, os, subprocess, sys
import asyncpg
from gateway_client import report_fault_exists, report_fault_gone

dsn, binary, directory = sys.argv[1:]


async def get_process_ids():
    connection, senders = await asyncpg.connect(dsn.split('?')[0], ssl=False), asyncio.Queue()
    await connection.add_listener('scans', lambda _, process_id, *rest: senders.put_nowait(process_id))
    if os.environ.get('CONTROL') != '1':
        subprocess.run([binary, '--config', f'{directory}/lagproof.yaml', 'cutover', '--to', 'cloud-a', '--timeout', '90s'], check=True)
    await connection.execute('NOTIFY scans')
    return connection.get_server_pid(), await senders.get()


own_id, sender_id = asyncio.run(get_process_ids())
if own_id != sender_id:
    report_fault_exists(f'the session has process ID {own_id}, but its own notification has {sender_id}')
report_fault_gone('both process IDs are equal')
PYTHON
