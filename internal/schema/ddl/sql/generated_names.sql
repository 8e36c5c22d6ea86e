-- The name that PostgreSQL generates for an index or a constraint depends on its version, on the names in use, which
-- include the invalid indexes that only the primary has, and on the OID order of the indexes that a new table clones.
-- A replica therefore adopts the primary's names.

-- Objects of two copies with an equal definition correspond. The text of a definition can differ between versions, and
-- can contain a generated name; signature is always equal for corresponding objects, but also for some others.
CREATE OR REPLACE FUNCTION lagproof.list_named_objects(table_oids oid[])
RETURNS TABLE (table_name text, kind text, object_name name, definition text, signature text, object_oid oid)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET timezone = 'UTC'
SET datestyle = 'ISO, YMD' SET intervalstyle = postgres SET extra_float_digits = 3 AS $function$
    SELECT table_oid::regclass::text, kind, object_name, definition,
        concat(properties, ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = table_oid AND attnum = key) FROM unnest(keys) AS key)),
        object_oid
    FROM (
        SELECT indrelid, 'index', relname,
            ROW(replace(pg_get_indexdef(indexrelid), format(' INDEX %I ON ', relname), ' '),
                (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f'),
                (SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = indexrelid),
                obj_description(indexrelid, 'pg_class'))::text,
            concat(indisunique, indisprimary, indpred IS NULL), indkey::smallint[], indexrelid
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = ANY (table_oids)
          AND (indisvalid OR relkind = 'I' OR indexrelid IN (SELECT index_oid FROM lagproof.pending_index) AND relname !~ '_ccold[0-9]*$')
          AND relname !~ '^lagproof_deferred_[0-9]+$'
        UNION ALL
        SELECT conrelid, 'constraint', conname, pg_get_constraintdef(oid), contype::text, conkey, oid
        FROM pg_constraint WHERE conrelid = ANY (table_oids) AND contype IN ('c', 'f') AND conparentid = 0 AND coninhcount = 0
    ) AS object (table_oid, kind, object_name, definition, properties, keys, object_oid)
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
        (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode <> 'AccessShareLock'
        UNION ALL
        -- CREATE INDEX CONCURRENTLY has already released its lock.
        SELECT indrelid FROM pg_event_trigger_ddl_commands() JOIN pg_index ON indexrelid = objid))) AS named;
END $function$;

-- Pairs the objects that only this copy has with those that only the primary has, newest first. With compares_definitions,
-- an object is its name and definition, and a pair has one definition. Otherwise it is its name, and a pair has one signature.
CREATE OR REPLACE FUNCTION lagproof.pair_named_objects(primary_objects jsonb, compares_definitions boolean)
RETURNS TABLE (kind text, object_oid oid, expected_name name) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    WITH expected AS (
        SELECT * FROM jsonb_to_recordset(primary_objects)
            AS named (table_name text, kind text, object_name name, definition text, signature text, object_oid oid)
    ), unmatched AS (
        SELECT *, row_number() OVER (PARTITION BY is_own, table_name, kind, signature, compared ORDER BY object_oid DESC) AS rank FROM (
            SELECT *, count(*) OVER (PARTITION BY table_name, kind, object_name, compared) AS copy_count FROM (
                SELECT *, false AS is_own FROM expected
                UNION ALL
                SELECT *, true FROM lagproof.list_named_objects(ARRAY(SELECT DISTINCT to_regclass(table_name)::oid FROM expected))
            ) AS named, concat(CASE WHEN compares_definitions THEN definition END) AS compared
        ) AS counted WHERE copy_count = 1
    )
    SELECT kind, own.object_oid, other.object_name
    FROM unmatched AS own JOIN unmatched AS other USING (table_name, kind, signature, compared, rank) WHERE own.is_own AND NOT other.is_own
$function$;

-- Gives an index or a constraint new_name. Another one of the same table that has this name gets the previous one.
CREATE OR REPLACE FUNCTION lagproof.exchange_name(kind text, object_oid oid, new_name name)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    template text;
    qualifier text;
    previous_name name;
    is_taken boolean;
    temporary_name name := concat('lagproof_rename_', object_oid);
BEGIN
    IF kind = 'index' THEN
        SELECT 'ALTER INDEX %s.%I RENAME TO %I', relnamespace::regnamespace, relname, EXISTS (
            SELECT FROM pg_index AS other JOIN pg_class ON oid = other.indexrelid WHERE other.indrelid = own.indrelid AND relname = new_name)
        INTO template, qualifier, previous_name, is_taken
        FROM pg_index AS own JOIN pg_class ON oid = indexrelid WHERE indexrelid = object_oid;
    ELSE
        SELECT 'ALTER TABLE %s RENAME CONSTRAINT %I TO %I', conrelid::regclass, conname, EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = own.conrelid AND conname = new_name)
        INTO template, qualifier, previous_name, is_taken
        FROM pg_constraint AS own WHERE oid = object_oid;
    END IF;
    IF NOT is_taken THEN
        EXECUTE format(template, qualifier, previous_name, new_name);
    ELSIF previous_name <> new_name THEN
        EXECUTE format(template, qualifier, new_name, temporary_name);
        EXECUTE format(template, qualifier, previous_name, new_name);
        EXECUTE format(template, qualifier, temporary_name, previous_name);
    END IF;
END $function$;

-- Gives each object of this copy the name of the corresponding one in the primary's describe_named_objects.
CREATE OR REPLACE FUNCTION lagproof.adopt_names(primary_objects jsonb)
RETURNS void LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    compares_definitions boolean;
BEGIN
    FOREACH compares_definitions IN ARRAY ARRAY[true, false] LOOP
        PERFORM lagproof.exchange_name(kind, object_oid, expected_name)
        FROM lagproof.pair_named_objects(primary_objects, compares_definitions);
    END LOOP;
END $function$;
