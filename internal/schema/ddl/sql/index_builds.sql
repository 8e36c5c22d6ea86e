-- A replica can build the indexes of a CREATE INDEX statement concurrently, before it replays that statement.
-- See index_builds.go.

-- Describes the indexes that the current CREATE INDEX command has built, unless they are small. lagproof's role parses
-- these statements, so an index is omitted if the input of one of its constants could run a domain's constraint.
CREATE OR REPLACE FUNCTION lagproof.describe_index_builds(token uuid)
RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET datestyle = 'ISO, YMD' SET intervalstyle = postgres SET extra_float_digits = 3 AS $function$
BEGIN
    RETURN jsonb_agg(build) FROM (
        SELECT relnamespace::regnamespace::text AS schema_name, relname AS index_name, temporary_name,
            relispartition AS is_partition, pg_relation_size(index_oid) AS size_bytes,
            concat(prefix, 'CONCURRENTLY ', temporary_name,
                substr(pg_get_indexdef(index_oid), length(prefix || quote_ident(relname)) + 1)) AS statement
        FROM pg_event_trigger_ddl_commands(),
            unnest(ARRAY(SELECT objid UNION SELECT relid FROM pg_partition_tree(objid))) AS index_oid
            JOIN pg_class ON oid = index_oid JOIN pg_index ON indexrelid = index_oid,
            concat('CREATE ', CASE WHEN indisunique THEN 'UNIQUE ' END, 'INDEX ') AS prefix,
            concat('lagproof_build_', left(encode(sha256(uuid_send(token) || oidsend(index_oid)), 'hex'), 32))
                AS temporary_name
        WHERE relkind = 'i' AND NOT EXISTS (
            SELECT FROM pg_depend JOIN pg_type AS used ON used.oid = refobjid AND refclassid = 'pg_type'::regclass
            JOIN pg_type AS element ON element.oid IN (used.oid, used.typelem)
            WHERE pg_depend.classid = 'pg_class'::regclass AND pg_depend.objid = index_oid
              AND element.typtype NOT IN ('b', 'e'))
    ) AS build HAVING sum(size_bytes) > 1024 * 1024;
END $function$;

-- Gives each index that was built for payload its final name, and returns the payload that remains to be executed.
-- The statement of a partitioned index remains, and attaches those indexes.
CREATE OR REPLACE FUNCTION lagproof.adopt_index_builds(payload jsonb)
RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    build record;
BEGIN
    FOR build IN
        SELECT * FROM jsonb_to_recordset(nullif(payload -> 'index_builds', 'null'))
            AS builds (schema_name text, index_name name, temporary_name name, is_partition boolean)
        JOIN pg_index ON indexrelid = to_regclass(schema_name || '.' || temporary_name) AND indisvalid
    LOOP
        -- reconcile_altered_tables finds the table by the lock that CREATE INDEX takes.
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE; ALTER INDEX %s RENAME TO %I',
            build.indrelid::regclass, build.indexrelid::regclass, build.index_name);
        IF NOT build.is_partition THEN
            payload := payload || '{"statement": ""}';
        END IF;
    END LOOP;
    RETURN payload;
END $function$;
