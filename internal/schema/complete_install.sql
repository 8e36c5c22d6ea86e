-- The application's publication FOR ALL TABLES includes these tables, and would refuse their updates and deletes.
DO $block$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN
        SELECT oid FROM pg_class WHERE relnamespace = 'lagproof'::regnamespace AND relkind = 'r' AND NOT relhasindex AND relreplident <> 'f'
    LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', relation);
    END LOOP;
END $block$;

-- Undoes the installing role's default privileges: a role that could write these relations could
-- open the fence, or make the replicas run DDL.
DO $block$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('REVOKE %s ON %s %s FROM %s', privilege_type, CASE relkind WHEN 'S' THEN 'SEQUENCE' END, oid::regclass,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl)
        WHERE relnamespace = 'lagproof'::regnamespace AND grantee <> relowner AND (grantee, privilege_type) <> (0, 'SELECT')
          -- An upgrade keeps what the operator has granted since the installation.
          AND oid <> ALL (coalesce(nullif(current_setting('lagproof.existing_relations', true), ''), '{}')::oid[])
    LOOP
        EXECUTE statement;
    END LOOP;
END $block$;
