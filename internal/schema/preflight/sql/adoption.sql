-- What prevents the adoption of a database, apart from its schema.
SELECT 'error', '', 'subscription ' || quote_ident(subname), 'is enabled, and its writes would bypass the fence',
    format('Run ALTER SUBSCRIPTION %I DISABLE, or drop it.', subname)
FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE datname = current_database() AND subenabled
