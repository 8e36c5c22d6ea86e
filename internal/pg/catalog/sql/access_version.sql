-- Returns a value that changes with the server's roles and with this database's owner, grants and settings.
-- It omits passwords, which not every role may read.
SELECT sum(hashtextextended(entry, 0))::text
FROM pg_database, LATERAL (
    SELECT ROW(datname, datdba, datacl, datconnlimit)::text
    UNION ALL SELECT pg_roles::text FROM pg_roles
    UNION ALL SELECT pg_auth_members::text FROM pg_auth_members
    UNION ALL SELECT pg_parameter_acl::text FROM pg_parameter_acl
    UNION ALL SELECT pg_db_role_setting::text FROM pg_db_role_setting WHERE setdatabase IN (0, pg_database.oid)
) AS access (entry)
WHERE datname = current_database()
