#!/bin/bash
# Each client calls set_config in a valid form: a cast on the name, built-in settings from a list, or a local assignment
# with is_local as a parameter. One calls a function with setseed in a comment. A cutover follows. POOL_MODE selects the mode (default session).
# CONTROL=1 uses set_config($1, $2, false). Needs python3-asyncpg.
# EXPECTED: no call is refused, every session survives the cutover, and work_mem has the assigned value.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set "gateway.pool_mode=${POOL_MODE:-session}" <<'SQL'
CREATE ROLE terminal LOGIN PASSWORD 'terminal';
CREATE TABLE item (id int PRIMARY KEY);
CREATE FUNCTION assign_setting(name text, value text, is_local bool) RETURNS text LANGUAGE sql AS 'SELECT set_config(name, value, is_local)';
CREATE FUNCTION get_sample() RETURNS int LANGUAGE plpgsql AS $$ BEGIN /* PERFORM setseed(0.5); */ RETURN 1; END $$;
SQL
start_migration
PATH=/usr/bin:$PATH run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" "$lagproof_binary" "$cluster_directory" <<'PYTHON'
import asyncio, asyncpg, os, subprocess, sys
from gateway_client import report_fault_exists, report_fault_gone

# Each case is the expected work_mem, the SQL and its arguments. None is the default.
CASES = [('9MB', 'SELECT set_config($1, $2, false)', 'work_mem', '9MB')] if os.environ.get('CONTROL') == '1' else [
    ('9MB', 'SELECT set_config($1::character varying, $2, false)', 'work_mem', '9MB'),
    ('9MB', 'SELECT set_config($1::varchar(100), $2, false)', 'work_mem', '9MB'),
    ('9MB', 'SELECT set_config(CAST($1 AS pg_catalog.text), $2, false)', 'work_mem', '9MB'),
    ('9MB', "SELECT set_config(name, value, false) FROM (VALUES ('work_mem', '9MB'), ('TimeZone', 'UTC')) AS setting (name, value)"),
    (None, 'SELECT set_config(key, value, $2) FROM json_each_text($1)', '{"app.tenant": "7"}', True),
    (None, "SELECT assign_setting('app.tenant', '7', true)"),
    (None, 'SELECT get_sample()'),
]
CLIENT_ERRORS = (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)


async def run_cases():
    sessions, faults = [], []
    for expected, sql, *arguments in CASES:
        connection = await asyncpg.connect(sys.argv[1])
        expected = expected or await connection.fetchval('SHOW work_mem')
        try:
            await connection.fetch(sql, *arguments)
            sessions.append((connection, expected, sql))
        except CLIENT_ERRORS as error:
            faults.append(f'{sql}: {error}')
    subprocess.run([sys.argv[2], '--config', f'{sys.argv[3]}/lagproof.yaml', 'cutover', '--to', 'cloud-a', '--timeout', '60s'], check=True)
    for connection, expected, sql in sessions:
        try:
            if (actual := await connection.fetchval('SHOW work_mem')) != expected:
                faults.append(f'{sql}: work_mem is {actual}')
        except CLIENT_ERRORS as error:
            faults.append(f'{sql}: after the cutover: {error}')
    return faults


if faults := asyncio.run(run_cases()):
    print(*faults, sep='\n')
    report_fault_exists(f'{len(faults)} of {len(CASES)} sessions failed; first: {faults[0]}')
report_fault_gone(f'all {len(CASES)} sessions kept their state')
PYTHON
