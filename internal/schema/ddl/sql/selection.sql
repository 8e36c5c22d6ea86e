-- Moves a table into or out of lagproof.excluded_table during a migration. The change reaches the replicas as a DDL marker.

-- Changes the selection on any copy. The payload has the keys table and is_excluded.
CREATE OR REPLACE FUNCTION lagproof.apply_selection(payload jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    table_name text := payload ->> 'table';
    relation_oid regclass := (SELECT oid FROM pg_class WHERE oid = to_regclass(table_name) AND relkind = 'r');
    is_replica boolean := (SELECT mode = 'replica' FROM lagproof.fence);
    statement text;
BEGIN
    PERFORM lagproof.invalidate_chunks(relation_oid) FROM lagproof.schema_restore WHERE is_loading AND relation_oid IS NOT NULL;
    IF NOT (payload -> 'is_excluded')::boolean THEN
        DELETE FROM lagproof.excluded_table WHERE qualified_name = table_name;
        IF FOUND AND is_replica AND relation_oid IS NOT NULL THEN
            -- Clients can have written these rows, and the primary's follow in the log.
            PERFORM lagproof.quarantine_table_rows(relation_oid), lagproof.clear_table(relation_oid);
        END IF;
        PERFORM lagproof.reconcile_table(relation_oid);
        RETURN;
    END IF;
    INSERT INTO lagproof.excluded_table VALUES (table_name) ON CONFLICT DO NOTHING;
    IF NOT FOUND OR relation_oid IS NULL THEN
        RETURN;
    END IF;
    FOR statement IN
        SELECT format('ALTER PUBLICATION %I DROP TABLE ONLY %s', pubname, relation_oid)
        FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE prrelid = relation_oid AND pubname ~ '{{publication_pattern}}'
        UNION ALL
        SELECT format('DROP TRIGGER %I ON %s', tgname, relation_oid)
        FROM pg_trigger WHERE tgrelid = relation_oid AND (tgname = 'lagproof_encoding'
            -- A write through a parent fires only the parent's statement triggers.
            OR tgname = 'lagproof_fence' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = relation_oid))
    LOOP
        EXECUTE statement;
    END LOOP;
    DELETE FROM lagproof.pending_fence WHERE relation = relation_oid;
    -- The primary has these rows, and here they would go stale. A copy that needs a resync may have others.
    PERFORM lagproof.clear_table(relation_oid) FROM lagproof.position WHERE is_replica AND state IN ('copying', 'streaming');
END $function$;

-- Changes the selection on the open primary. The caller has locked the table against writers, so each of its changes is
-- either in the emitted rows or later in the log.
CREATE OR REPLACE FUNCTION lagproof.change_selection(table_name text, is_excluded boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    token uuid := gen_random_uuid();
    payload jsonb := jsonb_build_object('version', 2, 'token', token, 'tag', 'CHANGE SELECTION', 'table', table_name, 'is_excluded', is_excluded,
        'statement', format('-- %s %s', CASE WHEN is_excluded THEN 'exclude' ELSE 'include' END, to_json(table_name)),
        'role', current_user, 'settings', '{"standard_conforming_strings": "on"}'::jsonb, 'objects', ARRAY[table_name]);
    resent_tables regclass[];
BEGIN
    IF (SELECT mode FROM lagproof.fence) <> 'open' THEN
        RAISE 'this database is not the open primary';
    ELSIF is_excluded = EXISTS (SELECT FROM lagproof.excluded_table WHERE qualified_name = table_name) THEN
        RETURN;
    END IF;
    PERFORM lagproof.require_log_slot(payload ->> 'tag');
    PERFORM lagproof.apply_selection(payload);
    resent_tables := ARRAY(SELECT to_regclass(table_name) WHERE lagproof.find_publication(to_regclass(table_name)) IS NOT NULL);
    payload := payload || jsonb_build_object('resent_tables', resent_tables::text[]);
    INSERT INTO lagproof.ddl_history (token, payload) VALUES (token, payload);
    PERFORM lagproof.emit_marker(token::text, 'ddl', payload::text);
    PERFORM lagproof.emit_rows(relation) FROM unnest(resent_tables) AS relation;
END $function$;
REVOKE ALL ON FUNCTION lagproof.apply_selection, lagproof.change_selection FROM PUBLIC;
