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

-- Undoes the installing role's default privileges: a role that could write these relations could open the fence or make the
-- replicas run DDL, and one that could read them would see rows and captured passwords. An upgrade keeps what the operator has
-- granted to a role since the installation.
DO $block$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('REVOKE %s ON %s FROM %s', privilege_type, object_name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (
            SELECT concat(CASE relkind WHEN 'S' THEN 'SEQUENCE ' END, oid::regclass), privilege_type, grantee
            FROM pg_class, aclexplode(relacl)
            WHERE relnamespace = 'lagproof'::regnamespace AND grantee <> relowner AND CASE grantee
                WHEN 0 THEN privilege_type <> 'SELECT' OR relname NOT IN ('position', 'fence')
                ELSE oid <> ALL (coalesce(nullif(current_setting('lagproof.existing_relations', true), ''), '{}')::oid[]) END
            UNION
            SELECT object_name, granted.privilege_type, granted.grantee FROM (
                SELECT 'SCHEMA lagproof', 'n'::"char", nspowner, nspacl FROM pg_namespace WHERE nspname = 'lagproof'
                UNION ALL
                SELECT 'ROUTINE ' || oid::regprocedure, 'f', proowner, proacl FROM pg_proc WHERE pronamespace = 'lagproof'::regnamespace
            ) AS object (object_name, object_kind, owner_oid, acl), aclexplode(acl) AS granted
            -- PUBLIC needs USAGE, and each function that it must not call is revoked where it is defined.
            WHERE granted.grantee <> owner_oid AND (granted.grantee <> 0 OR granted.privilege_type = 'CREATE')
              AND (granted.grantee, granted.privilege_type) IN (
                SELECT grantee, privilege_type FROM pg_default_acl, aclexplode(defaclacl) WHERE defaclrole = owner_oid AND defaclobjtype = object_kind)
        ) AS privilege (object_name, privilege_type, grantee)
    LOOP
        EXECUTE statement;
    END LOOP;
END $block$;

-- A replay does this too, because DROP OWNED can have removed the function.
SELECT lagproof.revoke_execution(to_regproc('lagproof.execute_as_author')::oid);
