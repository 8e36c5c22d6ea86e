-- The settings and privileges that every copy needs. $1: the copy is the primary. $2: lagproof is
-- installed. $3: the site's durability. $4: schema.allow_unlimited_slot_size.
-- $5: an inherited installation is replaced. $6: the connection string lists a standby on which the agent may create slots.
SELECT severity, '', object, problem, remedy
FROM pg_roles, LATERAL (SELECT
    'role ' || quote_ident(rolname) AS role_object,
    -- The sender of a physical standby belongs to no database.
    EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL) AS has_standby,
    EXISTS (SELECT FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND (
        application_name LIKE '%slotsync worker' OR query ~ '^SELECT slot_name, .* WHERE failover\M')) AS has_slot_synchronization,
    EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')) AS has_synchronous_standby,
    current_setting('server_version_num')::integer / 10000 AS major_version,
    CASE WHEN $1 THEN 'no replica then serves reads until it has resynchronized' ELSE 'this copy then has no verdict until it has read the rows of the gap' END
        || ', which takes a read of every table unless wal_keep_size on the standby has kept the WAL of the failover' AS slot_loss_cost,
    ARRAY(SELECT granted.rolname FROM pg_roles AS granted WHERE pg_has_role(granted.oid, 'USAGE')) AS group_names,
    CASE WHEN $1 AND $3 <> 'single_disk' THEN 'error' ELSE 'warning' END AS durability_severity
) AS server, LATERAL (VALUES
    (current_setting('wal_level') <> 'logical', 'error', 'wal_level',
        format('is %s, but every copy is verified by decoding its own WAL', current_setting('wal_level')),
        'Run ALTER SYSTEM SET wal_level = logical, and restart the server.'),
    (current_setting('max_slot_wal_keep_size') = '-1', CASE WHEN $1 AND NOT $2 AND NOT $4 THEN 'error' ELSE 'warning' END, 'max_slot_wal_keep_size',
        'is unlimited, so the WAL would fill the disk if every lagproof node stopped',
        'Run ALTER SYSTEM SET max_slot_wal_keep_size = ''50GB'' with a size that the disk can hold, then SELECT pg_reload_conf(). '
            || 'If the provider fixes the value, alert on the slots'' retained WAL and set schema.allow_unlimited_slot_size.'),
    (has_standby AND major_version < 16, 'warning', 'a failover',
        'loses lagproof''s replication slots, because PostgreSQL ' || major_version::text || ' cannot create them on a standby; ' || slot_loss_cost,
        'If Patroni manages the server, list the slots under slots in its configuration.'),
    (has_standby AND major_version = 16 AND NOT $6, 'warning', 'a failover',
        'loses lagproof''s replication slots, because lagproof cannot keep them on a standby; ' || slot_loss_cost,
        'List each standby in the connection string, and set hot_standby_feedback, primary_slot_name and max_slot_wal_keep_size on it.'),
    (has_standby AND major_version >= 17 AND NOT has_slot_synchronization,
        CASE WHEN NOT $2 AND has_synchronous_standby THEN 'error' ELSE 'warning' END, 'a failover',
        'loses lagproof''s replication slots, because no standby is seen to synchronize them; ' || slot_loss_cost,
        'On the standby, set sync_replication_slots, hot_standby_feedback, primary_slot_name, and dbname in primary_conninfo.'),
    (current_setting('synchronous_standby_names') ~ '\*', 'error', 'synchronous_standby_names',
        'contains *, so a lagproof connection could become the synchronous standby and delay commits',
        'List the application_name of each physical standby.'),
    (current_setting('fsync') = 'off', durability_severity, 'fsync',
        'is off, so a power loss can destroy acknowledged writes', 'Set it to on.'),
    (current_setting('full_page_writes') = 'off', 'warning', 'full_page_writes',
        'is off, so a power loss can corrupt pages', 'Set it to on, unless the file system prevents partial writes.'),
    (current_setting('data_checksums') = 'off', 'warning', 'data_checksums',
        'is off, so storage damage gives wrong rows instead of an error until a scrub finds it'
            || CASE WHEN $1 THEN ', and an update can carry such a row to every copy' ELSE '' END,
        CASE WHEN $1 OR $2 THEN 'Stop the server and run pg_checksums --enable.' ELSE 'Create the server again with initdb --data-checksums, or run pg_checksums --enable.' END),
    ($1 AND current_setting('synchronous_commit') = 'off', 'warning', 'synchronous_commit',
        'is off, so a crash can lose acknowledged writes', 'Set it to on.'),
    ($1 AND $3 = 'synchronous_standby' AND current_setting('synchronous_standby_names') = '', 'warning', 'synchronous_standby_names',
        'is empty, so the loss of one disk can lose acknowledged writes',
        'Add a synchronous standby, or declare the site''s durability as replicated_storage or single_disk.'),
    (NOT (rolsuper OR rolreplication OR 'rds_replication' = ANY (group_names)), 'error', role_object,
        'cannot use replication slots', format('Run ALTER ROLE %I REPLICATION, or grant the provider''s replication role.', rolname)),
    -- The session has tried to set it, which also covers a provider's own rules.
    (current_setting('session_replication_role') <> 'replica', 'error', role_object,
        'cannot set session_replication_role', CASE WHEN major_version < 15 THEN 'Use a superuser, or the provider''s administrator role.'
            ELSE format('Run GRANT SET ON PARAMETER session_replication_role TO %I.', rolname) END),
    (current_setting('synchronous_standby_names') <> '' AND NOT 'pg_read_all_stats' = ANY (group_names), 'error', role_object,
        'cannot read the synchronous standby''s position in pg_stat_replication', format('Run GRANT pg_read_all_stats TO %I.', rolname)),
    (NOT has_function_privilege('pg_control_system()', 'EXECUTE'), 'error', role_object,
        'cannot call pg_control_system, which identifies the server', format('Run GRANT EXECUTE ON FUNCTION pg_control_system TO %I.', rolname)),
    (NOT has_database_privilege(current_database(), 'CREATE'), 'error', role_object,
        'cannot create schemas and publications', format('Run GRANT CREATE ON DATABASE %I TO %I.', current_database(), rolname)),
    (NOT has_database_privilege(current_database(), 'TEMPORARY'), 'error', role_object,
        'cannot create temporary objects', format('Run GRANT TEMPORARY ON DATABASE %I TO %I.', current_database(), rolname)),
    (CASE WHEN $2 THEN NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!lagproof_ddl_2_capture') ELSE NOT rolsuper END, 'warning', role_object,
        'is not a superuser; unless the provider lets it create event triggers, DDL is not replicated from this site and blocks cutover, and the fence does not refuse it',
        'Use a role that can create event triggers, or run lagproof apply-definitions after DDL that adds objects, and any other DDL on every copy.'),
    ($1 AND NOT has_table_privilege('pg_authid', 'SELECT'), 'warning', role_object,
        'cannot read pg_authid, so roles are copied without passwords',
        'Set the passwords on each target. Each cutover and rollback is refused until you accept that they cannot be compared.'),
    (NOT $2 AND CASE WHEN $5 THEN to_regnamespace('lagproof') IS NOT NULL AND to_regclass('lagproof.format') IS NULL
        ELSE to_regnamespace('lagproof') IS NOT NULL
            OR EXISTS (SELECT FROM pg_publication WHERE pubname ~ '{{publication_pattern}}') END, 'error',
        'schema or publication lagproof', 'exists and was not created by lagproof', 'Rename it.')
) AS finding (applies, severity, object, problem, remedy)
WHERE rolname = current_user AND applies
