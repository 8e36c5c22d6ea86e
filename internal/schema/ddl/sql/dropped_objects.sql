-- The same text can drop other objects on a replica, whose owners or dependencies may differ. The primary therefore sends
-- what a statement dropped, and a replay that drops more is rolled back.

-- Lists the objects of the sql_drop event that hold rows or values, and for DROP OWNED every object that it selected.
-- The quotes are removed because they depend on the server's version and on quote_all_identifiers.
CREATE OR REPLACE FUNCTION lagproof.list_guarded_drops(command_tag text)
RETURNS SETOF text LANGUAGE sql STABLE AS $function$
    SELECT object_type || ' ' || replace(object_identity, '"', '') FROM pg_event_trigger_dropped_objects()
    WHERE (object_type IN ('table', 'table column') OR (original AND command_tag = 'DROP OWNED'))
      AND NOT is_temporary AND NOT lagproof.is_local_object(schema_name, object_identity)
      -- Whether the column of a dropped table is listed too depends on the order in which the statement names the tables.
      AND (objsubid = 0 OR objid NOT IN (SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table'))
$function$;

-- Returns the JSON array of the objects that the replay of payload may drop, or '' if it is not restricted. An older release
-- sent none, so its DROP OWNED gives JSON null and may drop nothing. An extension's script can differ between the servers.
CREATE OR REPLACE FUNCTION lagproof.get_expected_drops(payload jsonb)
RETURNS text LANGUAGE sql IMMUTABLE AS $function$
    SELECT CASE WHEN payload ->> 'tag' IN ('CREATE EXTENSION', 'ALTER EXTENSION') THEN ''
        ELSE coalesce(payload ->> 'dropped_objects', CASE payload ->> 'tag' WHEN 'DROP OWNED' THEN 'null' ELSE '' END) END
$function$;

-- Fails the sql_drop event of a replay if it has an object that is not in the setting lagproof.expected_drops.
CREATE OR REPLACE FUNCTION lagproof.check_expected_drops(command_tag text)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    expected_drops jsonb := nullif(current_setting('lagproof.expected_drops', true), '');
    unexpected_drop text;
BEGIN
    SELECT min(name) INTO unexpected_drop
    FROM (SELECT lagproof.list_guarded_drops(command_tag) EXCEPT SELECT jsonb_array_elements_text(nullif(expected_drops, 'null'))) AS unexpected (name)
    WHERE expected_drops IS NOT NULL AND NOT EXISTS (
        -- drop_expected_extensions can drop a column before its table.
        SELECT FROM jsonb_array_elements_text(nullif(expected_drops, 'null')) AS expected
        WHERE command_tag = 'DROP EXTENSION' AND starts_with(name, regexp_replace(expected, '^table ', 'table column ') || '.'));
    IF unexpected_drop IS NOT NULL AND expected_drops = 'null' THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format('it would drop %s, and the primary''s older release sent no list to compare with; '
            'if this lasts, repeat any REASSIGN OWNED and this statement here under SET lagproof.bypass_fence = on, then delete its row of lagproof.ddl_failure',
            unexpected_drop);
    ELSIF unexpected_drop IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format('it would drop %s, which the primary did not drop%s', unexpected_drop,
            CASE command_tag WHEN 'DROP OWNED' THEN ', as after a REASSIGN OWNED that has not run on this copy' END);
    END IF;
END $function$;

-- Returns the number of owned objects if check_expected_drops cannot run for want of an event trigger, and otherwise NULL.
CREATE OR REPLACE FUNCTION lagproof.count_unguarded_objects()
RETURNS bigint LANGUAGE sql AS $function$
    SELECT count(*) FROM pg_shdepend JOIN pg_database ON oid = dbid WHERE datname = current_database() AND deptype = 'o'
    HAVING NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '~lagproof_drop' AND evtenabled = 'A')
$function$;

-- Lists the owner of each extension, and of each relation, routine, type and schema that the application has created.
CREATE OR REPLACE FUNCTION lagproof.list_owners()
RETURNS TABLE (object_name text, owner_name name) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT type || ' ' || replace(identity, '"', ''), pg_get_userbyid(owner_oid)
    FROM (
        SELECT tableoid, oid, relowner, relnamespace FROM pg_class WHERE relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT tableoid, oid, proowner, pronamespace FROM pg_proc
        UNION ALL SELECT tableoid, oid, typowner, typnamespace FROM pg_type WHERE typtype IN ('d', 'e', 'r')
        UNION ALL SELECT tableoid, oid, nspowner, oid FROM pg_namespace
    ) AS owned (catalog_oid, object_oid, owner_oid, schema_oid)
    JOIN pg_namespace ON pg_namespace.oid = schema_oid, pg_identify_object(catalog_oid, object_oid, 0)
    WHERE {{user_schema}} AND identity IS NOT NULL
    UNION ALL
    SELECT 'extension ' || replace(extname, '"', ''), pg_get_userbyid(extowner) FROM pg_extension
$function$;

-- Runs REASSIGN OWNED, unless that would reach another database or a tablespace, or lagproof's own objects.
CREATE OR REPLACE FUNCTION lagproof.reassign_local_objects(owner_name name, successor_name name)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF owner_name <> current_user AND NOT EXISTS (
        SELECT FROM pg_shdepend JOIN pg_roles ON pg_roles.oid = refobjid
        WHERE rolname = owner_name AND deptype = 'o' AND dbid = 0
          AND (classid, objid) <> (SELECT tableoid, oid FROM pg_database WHERE datname = current_database())
    ) THEN
        PERFORM lagproof.create_missing_role(successor_name);
        EXECUTE format('REASSIGN OWNED BY %I TO %I', owner_name, successor_name);
    END IF;
END $function$;

-- REASSIGN OWNED fires no event trigger, but usually precedes a DROP OWNED, whose payload has the primary's owners. This repeats it
-- for each named role whose objects here all have one other owner there.
CREATE OR REPLACE FUNCTION lagproof.repeat_reassignments(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    owners jsonb := payload -> 'owners';
BEGIN
    PERFORM lagproof.reassign_local_objects(owner_name, min(owners ->> object_name)::name) FROM lagproof.list_owners()
    WHERE payload -> 'role_names' ? owner_name
    GROUP BY owner_name
    HAVING bool_and(coalesce(owners ->> object_name <> owner_name, false)) AND count(DISTINCT owners ->> object_name) = 1;
END $function$;

-- pg_dump sets no owner for an extension, so the one that a DROP OWNED dropped on the primary can belong to lagproof's role here.
CREATE OR REPLACE FUNCTION lagproof.drop_expected_extensions(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.execute_as_role(payload || jsonb_build_object('role', current_user, 'statement', format('DROP EXTENSION %s CASCADE', names)))
    FROM (
        SELECT string_agg(quote_ident(extname), ', ') FROM pg_extension
        WHERE payload -> 'dropped_objects' ? ('extension ' || extname) AND pg_get_userbyid(extowner) = current_user
    ) AS expected (names) WHERE names IS NOT NULL;
END $function$;

-- Lists the roles that own an object of this database ("o") or have a privilege on one ("a"). It skips the large objects,
-- of which there can be millions.
CREATE OR REPLACE FUNCTION lagproof.list_role_uses()
RETURNS TABLE (role_oid oid, role_use text) LANGUAGE sql STABLE AS $function$
    SELECT refobjid, concat(deptype, ':', pg_get_userbyid(refobjid)) FROM (
        SELECT refobjid, deptype FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid < 'pg_largeobject'::regclass
        UNION
        SELECT refobjid, deptype FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid > 'pg_largeobject'::regclass
    ) AS used WHERE deptype IN ('o', 'a')
$function$;

-- Returns payload for a second replay whose author is also a member of each role that had lost its objects or its name on
-- the primary, or NULL if there is none. Neither REASSIGN OWNED nor a role's new name is in the log.
CREATE OR REPLACE FUNCTION lagproof.add_former_roles(payload jsonb)
RETURNS jsonb LANGUAGE sql STABLE AS $function$
    SELECT (payload - 'role_uses') || jsonb_build_object('group_names', (payload -> 'group_names') || jsonb_agg(DISTINCT rolname))
    FROM lagproof.list_role_uses() JOIN pg_roles ON oid = role_oid
    WHERE jsonb_typeof(payload -> 'role_uses') = 'array' AND NOT payload -> 'role_uses' ? role_use
      AND NOT pg_has_role(role_oid, current_user, 'MEMBER') AND NOT pg_has_role(role_oid, (payload ->> 'role')::name, 'MEMBER')
      AND NOT EXISTS (SELECT FROM pg_roles AS granted WHERE granted.rolsuper AND pg_has_role(role_oid, granted.oid, 'MEMBER'))
    HAVING count(*) > 0
$function$;
