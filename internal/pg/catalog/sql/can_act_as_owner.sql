-- For the row of pg_class with the OID "relation": this session can create a temporary function of the owner, and the
-- owner can read and write every row and name the columns' types. lagproof.query_as_owner grants the
-- privileges to write.
(pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN 'SET' ELSE 'MEMBER' END)
    AND (current_setting('is_superuser')::boolean OR has_database_privilege(relowner, current_database(), 'TEMPORARY'))
    AND has_schema_privilege(relowner, relnamespace, 'USAGE')
    AND true = ALL (
        SELECT has_schema_privilege(relowner, (SELECT typnamespace FROM pg_type WHERE pg_type.oid = atttypid), 'USAGE')
        FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384)
    AND has_table_privilege(relowner, pg_class.oid, 'SELECT')
    AND (NOT (relrowsecurity AND relforcerowsecurity) OR (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE pg_roles.oid = relowner)))
