-- No trigger fires for a large object, so a fenced copy revokes the functions that write one. Only a superuser can do that, and
-- it refuses no superuser.

-- release_large_objects restores the revoked grants.
CREATE OR REPLACE FUNCTION lagproof.release_large_objects()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        WITH restored AS (DELETE FROM lagproof.revoked_grant RETURNING *)
        SELECT format('GRANT EXECUTE ON FUNCTION %s TO %s %s', string_agg(function_name, ', '), grantee_name,
            CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
        FROM restored WHERE grantee_name = 'PUBLIC' OR to_regrole(grantee_name) IS NOT NULL GROUP BY grantee_name, is_grantable
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- list_large_object_grants returns the grants that a fenced copy must revoke.
CREATE OR REPLACE FUNCTION lagproof.list_large_object_grants()
RETURNS TABLE (function_name text, grantee_name text, is_grantable boolean) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT oid::regprocedure::text, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, is_grantable
    FROM pg_proc, aclexplode(coalesce(proacl, acldefault('f', proowner)))
    WHERE proname = ANY ('{lo_creat,lo_create,lo_from_bytea,lo_import,lo_put,lo_truncate,lo_truncate64,lo_unlink,lowrite}')
        AND pronamespace = 'pg_catalog'::regnamespace AND grantee <> proowner AND (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
$$;

-- fence_large_objects makes the grants follow the mode of the fence. The caller has locked the row of lagproof.fence.
CREATE OR REPLACE FUNCTION lagproof.fence_large_objects(fence_mode text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
BEGIN
    IF fence_mode = 'open' THEN
        PERFORM lagproof.release_large_objects() WHERE EXISTS (SELECT FROM lagproof.revoked_grant);
        RETURN;
    ELSIF fence_mode = 'closed' AND NOT EXISTS (SELECT FROM pg_largeobject_metadata) THEN
        RETURN; -- The pause of a database without large objects does not include the REVOKE.
    END IF;
    -- uninstall drops the publications before it releases the grants.
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'lagproof')
        OR EXISTS (SELECT FROM lagproof.excluded_table WHERE qualified_name = 'pg_catalog.pg_largeobject') THEN
        RETURN;
    END IF;
    FOR statement IN
        WITH revoked AS (INSERT INTO lagproof.revoked_grant SELECT * FROM lagproof.list_large_object_grants() RETURNING *)
        SELECT format('REVOKE EXECUTE ON FUNCTION %s FROM %s CASCADE', string_agg(function_name, ', '), grantee_name) FROM revoked GROUP BY grantee_name
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- choose_large_object_mode returns the mode that the grants of fence follow. The target of target_attempt, which is 0 on any other
-- copy, releases them before the pause. The caller's topology can be older than the fence.
CREATE OR REPLACE FUNCTION lagproof.choose_large_object_mode(fence lagproof.fence, target_attempt bigint)
RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE WHEN fence.mode = 'replica' AND (fence.attempt < target_attempt OR fence.attempt = target_attempt AND fence.phase = 'ready')
        THEN 'open' ELSE fence.mode END
$$;

-- refresh_large_object_fence calls fence_large_objects for a fence that no transition has changed, such as a new replica's. It
-- writes only a change, and skips a fence in transition.
CREATE OR REPLACE FUNCTION lagproof.refresh_large_object_fence(target_attempt bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT CASE lagproof.choose_large_object_mode(fence, target_attempt) WHEN 'open' THEN EXISTS (SELECT FROM lagproof.revoked_grant)
        WHEN 'replica' THEN EXISTS (SELECT FROM lagproof.list_large_object_grants())
            AND NOT EXISTS (SELECT FROM lagproof.excluded_table WHERE qualified_name = 'pg_catalog.pg_largeobject') END FROM lagproof.fence) THEN
        PERFORM lagproof.fence_large_objects(lagproof.choose_large_object_mode(fence, target_attempt))
        FROM (SELECT fence FROM lagproof.fence FOR UPDATE SKIP LOCKED) AS locked;
    END IF;
END $$;
REVOKE ALL ON FUNCTION lagproof.release_large_objects, lagproof.fence_large_objects, lagproof.refresh_large_object_fence FROM PUBLIC;
