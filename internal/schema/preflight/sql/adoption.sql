-- What prevents the adoption of a database, apart from its schema.
SELECT 'error', '', 'subscription ' || quote_ident(subname), 'is enabled, and its writes would bypass the fence',
    format('Run ALTER SUBSCRIPTION %I DISABLE, or drop it.', subname)
FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE datname = current_database() AND subenabled
UNION ALL
SELECT 'error', '', 'prepared transaction ' || quote_literal(gid),
    'holds locks and prevents the creation of a replication slot',
    format('Run ROLLBACK PREPARED %L on this copy. If it commits on the primary, its rows arrive from there.', gid)
FROM pg_prepared_xacts WHERE database = current_database()
