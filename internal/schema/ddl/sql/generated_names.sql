-- The name that PostgreSQL generates for an index or a constraint depends on its version and on the names in use, which
-- include the invalid indexes that only the primary has. A replica therefore adopts the primary's names.

-- signature is equal for corresponding objects of two copies.
CREATE OR REPLACE FUNCTION lagproof.list_named_objects(table_oids oid[])
RETURNS TABLE (table_name text, kind text, object_name name, signature text, object_oid oid) LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $function$
    SELECT table_oid::regclass::text, kind, object_name,
        concat(properties, ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = table_oid AND attnum = key) FROM unnest(keys) AS key)),
        object_oid
    FROM (
        SELECT indrelid, 'index', relname, concat(indisunique, indisprimary, indpred IS NULL), indkey::smallint[], indexrelid
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = ANY (table_oids) AND (indisvalid OR relkind = 'I')
        UNION ALL
        SELECT conrelid, 'constraint', conname, contype::text, conkey, oid
        FROM pg_constraint WHERE conrelid = ANY (table_oids) AND contype IN ('c', 'f') AND conparentid = 0 AND coninhcount = 0
    ) AS object (table_oid, kind, object_name, properties, keys, object_oid)
$function$;

-- Returns list_named_objects for the tables on which the current command can have created an index or a constraint.
CREATE OR REPLACE FUNCTION lagproof.describe_named_objects()
RETURNS jsonb LANGUAGE plpgsql AS $function$
BEGIN
    RETURN jsonb_agg(named) FROM lagproof.list_named_objects(ARRAY(
        SELECT unnest(table_oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(table_oid)))
        FROM pg_event_trigger_ddl_commands(), coalesce((SELECT min(indrelid) FROM pg_index WHERE indexrelid = objid), objid) AS table_oid
        WHERE classid = 'pg_class'::regclass
        INTERSECT
        SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode <> 'AccessShareLock')) AS named;
END $function$;

-- Renames each object that only this copy has to the corresponding one that only the primary has, newest first.
CREATE OR REPLACE FUNCTION lagproof.adopt_names(primary_objects jsonb)
RETURNS void LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        WITH expected AS (
            SELECT * FROM jsonb_to_recordset(primary_objects)
                AS named (table_name text, kind text, object_name name, signature text, object_oid oid)
        ), unmatched AS (
            SELECT *, row_number() OVER (PARTITION BY is_own, table_name, kind, signature ORDER BY object_oid DESC) AS rank FROM (
                SELECT *, count(*) OVER (PARTITION BY table_name, kind, object_name) AS copy_count FROM (
                    SELECT *, false AS is_own FROM expected
                    UNION ALL
                    SELECT *, true FROM lagproof.list_named_objects(ARRAY(SELECT DISTINCT to_regclass(table_name)::oid FROM expected))
                ) AS named
            ) AS counted WHERE copy_count = 1
        )
        SELECT CASE kind WHEN 'index' THEN format('ALTER INDEX %s RENAME TO %I', own.object_oid::regclass, other.object_name)
            ELSE format('ALTER TABLE %s RENAME CONSTRAINT %I TO %I', table_name, own.object_name, other.object_name) END
        FROM unmatched AS own JOIN unmatched AS other USING (table_name, kind, signature, rank) WHERE own.is_own AND NOT other.is_own
    LOOP
        EXECUTE statement;
    END LOOP;
END $function$;
