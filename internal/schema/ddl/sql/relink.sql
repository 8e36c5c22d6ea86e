-- Returns the qualified name of a relation, or NULL.
CREATE OR REPLACE FUNCTION lagproof.get_linked_name(relation_oid oid)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = relation_oid
$function$;

-- Returns the relation with a name of get_linked_name, or 0. Unlike to_regclass, it needs no privilege.
CREATE OR REPLACE FUNCTION lagproof.find_linked_relation(relation_name text)
RETURNS oid LANGUAGE sql STABLE AS $function$
    SELECT coalesce((
        SELECT pg_class.oid FROM parse_ident(relation_name) AS parts, pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = parts[1]::name AND relname = parts[2]::name), 0::oid)
$function$;

-- Gives the rows of pinned_function, stale_view and deferred_statement the OIDs of this database after pg_upgrade or the
-- restore of a dump, and keeps the names in those rows current. Only the first step waits for a locked row.
CREATE OR REPLACE FUNCTION lagproof.relink_objects()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = on AS $function$
DECLARE
    -- A restore into the same cluster changes only the second part.
    own_identity text := (SELECT concat(system_identifier, '/', 'lagproof.pinned_function'::regclass::oid) FROM pg_control_system());
    unlinked_pins lagproof.pinned_function[];
BEGIN
    WITH deleted AS (DELETE FROM lagproof.pinned_function WHERE database_identity <> own_identity RETURNING pinned_function AS pin)
    SELECT array_agg(pin) INTO unlinked_pins FROM deleted;
    IF unlinked_pins IS NOT NULL THEN
        INSERT INTO lagproof.pinned_function
        SELECT oid, setting FROM unnest(unlinked_pins) JOIN pg_proc ON oid::regprocedure::text = signature ON CONFLICT DO NOTHING;
    END IF;
    UPDATE lagproof.pinned_function SET signature = function_oid::regprocedure::text, database_identity = own_identity
    WHERE function_oid IN (
        SELECT function_oid FROM lagproof.pinned_function
        WHERE signature IS DISTINCT FROM function_oid::regprocedure::text FOR UPDATE SKIP LOCKED);

    UPDATE lagproof.deferred_statement SET root_oid = lagproof.find_linked_relation(root_name),
        referenced_root_oid = lagproof.find_linked_relation(referenced_root_name), database_identity = own_identity
    WHERE database_identity <> own_identity;
    UPDATE lagproof.deferred_statement SET root_name = lagproof.get_linked_name(root_oid),
        referenced_root_name = lagproof.get_linked_name(referenced_root_oid), database_identity = own_identity
    WHERE id IN (
        SELECT id FROM lagproof.deferred_statement WHERE (root_name, referenced_root_name)
            IS DISTINCT FROM (lagproof.get_linked_name(root_oid), lagproof.get_linked_name(referenced_root_oid))
        FOR UPDATE SKIP LOCKED);

    -- The table has no key, so a publication FOR ALL TABLES of the primary refuses even an UPDATE of no row.
    IF EXISTS (SELECT FROM lagproof.stale_view) AND (SELECT state <> 'primary' FROM lagproof.position) THEN
        UPDATE lagproof.stale_view SET view_oid = lagproof.find_linked_relation(view_name), database_identity = own_identity
        WHERE database_identity <> own_identity;
        UPDATE lagproof.stale_view SET view_name = lagproof.get_linked_name(view_oid), database_identity = own_identity
        WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM lagproof.stale_view
            WHERE view_name IS DISTINCT FROM lagproof.get_linked_name(view_oid) FOR UPDATE SKIP LOCKED));
    END IF;
END $function$;
