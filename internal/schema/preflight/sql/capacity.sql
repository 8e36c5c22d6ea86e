-- Returns a Capacity as JSON. A role without pg_read_all_stats sees no backend_type of other roles' sessions.
WITH session AS (
    SELECT datname = current_database() AS is_in_database, starts_with(application_name, $1) AS is_own,
        coalesce(backend_type, 'client backend') AS backend_type
    FROM pg_stat_activity WHERE datname IS NOT NULL AND usename IS NOT NULL
), client AS (
    SELECT * FROM session WHERE backend_type = 'client backend' AND NOT is_own
)
SELECT json_build_object(
    'server_id', concat_ws(' ', pg_postmaster_start_time(), inet_server_port()),
    'connection_count', current_setting('max_connections')::integer - current_setting('superuser_reserved_connections')::integer
        - coalesce(current_setting('reserved_connections', true)::integer, 0),
    'server_client_count', (SELECT count(*) FROM client),
    'database_client_count', (SELECT count(*) FROM client WHERE is_in_database),
    'role_connection_limit', CASE WHEN NOT rolsuper THEN nullif(rolconnlimit, -1) END,
    'database_connection_limit', nullif(datconnlimit, -1),
    'free_slot_count', current_setting('max_replication_slots')::integer - (SELECT count(*) FROM pg_replication_slots),
    'own_slot_count', (SELECT count(*) FROM pg_replication_slots WHERE database = datname AND starts_with(slot_name, $2)),
    'free_sender_count', current_setting('max_wal_senders')::integer - (SELECT count(*) FROM pg_stat_replication),
    'own_sender_count', (SELECT count(*) FROM session WHERE backend_type = 'walsender' AND is_own AND is_in_database))
FROM pg_database, pg_roles WHERE datname = current_database() AND rolname = current_user
