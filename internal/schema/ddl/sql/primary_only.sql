-- Handles statements on objects whose creation fired no event trigger, and which therefore only the primary has: the
-- index of a failed CREATE INDEX CONCURRENTLY, and a materialized view from EXPLAIN ANALYZE.

-- Reports whether the object of the current command is an invalid index, other than one that the log has created.
CREATE OR REPLACE FUNCTION lagproof.names_only_invalid_index()
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT bool_and(classid = 'pg_class'::regclass AND EXISTS (
        SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE oid = objid AND relkind = 'i' AND NOT indisvalid
          AND oid NOT IN (SELECT index_oid FROM lagproof.pending_index)))
    FROM pg_event_trigger_ddl_commands()
$function$;

-- Returns the leaf indexes that the current transaction has attached below the index of the current command.
CREATE OR REPLACE FUNCTION lagproof.list_attached_indexes()
RETURNS TABLE (index_name text, is_valid boolean, definition text) LANGUAGE sql STABLE AS $function$
    SELECT indexrelid::regclass::text, indisvalid, pg_get_indexdef(indexrelid)
    FROM pg_event_trigger_ddl_commands(), pg_partition_tree(objid)
    JOIN pg_inherits ON inhrelid = relid JOIN pg_index ON indexrelid = relid
    WHERE object_type = 'index' AND isleaf AND age(pg_inherits.xmin) <= 0
$function$;

CREATE OR REPLACE FUNCTION lagproof.refuse_invalid_attachment(command_tag text)
RETURNS void LANGUAGE sql AS $function$
    SELECT lagproof.refuse_ddl(command_tag, format('it attaches invalid index %s, which no replica has', index_name),
        'Drop that index, or make it valid with REINDEX.')
    FROM lagproof.list_attached_indexes() WHERE NOT is_valid
$function$;

-- Returns the definition of each attached index by name. REINDEX can have made it valid without reaching a replica.
CREATE OR REPLACE FUNCTION lagproof.describe_attached_indexes()
RETURNS jsonb LANGUAGE sql STABLE AS $function$
    SELECT jsonb_object_agg(index_name, definition) FROM lagproof.list_attached_indexes()
$function$;

-- Returns payload with a statement that does not fail for an object that this copy lacks. It creates a missing index
-- first, and skips the refresh of a missing view, which the comparison before a cutover names. After a recorded
-- failure, the object may be that statement's, so payload is unchanged and can be retried after it.
CREATE OR REPLACE FUNCTION lagproof.adapt_to_missing_objects(payload jsonb)
RETURNS jsonb LANGUAGE plpgsql STABLE AS $function$
BEGIN
    IF payload ->> 'tag' NOT IN ('ALTER INDEX', 'REFRESH MATERIALIZED VIEW') THEN
        RETURN payload;
    ELSIF EXISTS (
        SELECT FROM lagproof.ddl_failure AS failure WHERE failure.payload ->> 'tag' ~ '^CREATE (INDEX|MATERIALIZED)'
    ) THEN
        RETURN payload;
    ELSIF payload ->> 'tag' = 'ALTER INDEX' THEN
        RETURN payload || jsonb_build_object('statement', concat(string_agg(value || ';', ''), payload ->> 'statement'))
        FROM jsonb_each_text(nullif(payload -> 'attached_indexes', 'null')) WHERE to_regclass(key) IS NULL;
    ELSIF to_regclass(payload #>> '{objects,0}') IS NULL THEN
        RETURN payload || jsonb_build_object('statement', '');
    END IF;
    RETURN payload;
END $function$;
