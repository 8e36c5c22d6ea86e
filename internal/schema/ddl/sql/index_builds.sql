-- A replica can build the indexes of a CREATE INDEX statement concurrently, before it replays that statement.
-- See index_builds.go.

-- Reports whether an index must be built in a session like its author's. lagproof's role must not parse a constant whose
-- input can run a domain's constraint, and the body of a function can resolve names in the session's search_path.
CREATE OR REPLACE FUNCTION lagproof.needs_author_session(index_oid oid)
RETURNS boolean LANGUAGE sql STABLE AS $function$
    WITH used AS (SELECT refclassid, refobjid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = index_oid)
    SELECT EXISTS (
        SELECT FROM used JOIN pg_type ON pg_type.oid = refobjid AND refclassid = 'pg_type'::regclass
        JOIN pg_type AS element ON element.oid IN (pg_type.oid, pg_type.typelem)
        WHERE element.typtype NOT IN ('b', 'e')
    ) OR EXISTS (
        SELECT FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
        WHERE lanname NOT IN ('c', 'internal') AND NOT 'search_path' = ANY (
                SELECT split_part(setting, '=', 1) FROM unnest(proconfig) AS setting)
          AND pg_proc.oid IN (
                SELECT refobjid FROM used WHERE refclassid = 'pg_proc'::regclass
                UNION ALL
                SELECT oprcode FROM used JOIN pg_operator ON oid = refobjid AND refclassid = 'pg_operator'::regclass
                UNION ALL
                SELECT amproc FROM used JOIN pg_opclass ON oid = refobjid AND refclassid = 'pg_opclass'::regclass
                JOIN pg_amproc ON amprocfamily = opcfamily))
$function$;

-- Describes the indexes that the current CREATE INDEX command has built, unless they and their tables are small.
-- An index has the same temporary_name in each command of a transaction, so that a replica builds it once.
CREATE OR REPLACE FUNCTION lagproof.describe_index_builds()
RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off
SET datestyle = 'ISO, YMD' SET intervalstyle = postgres SET extra_float_digits = 3 AS $function$
BEGIN
    RETURN jsonb_agg(build) FROM (
        SELECT relnamespace::regnamespace::text AS schema_name, relname AS index_name, temporary_name,
            relispartition AS is_partition, pg_relation_size(index_oid) AS size_bytes,
            indrelid::regclass::text AS table_name, pg_relation_size(indrelid) AS heap_bytes,
            concat(prefix, 'CONCURRENTLY ', temporary_name,
                substr(pg_get_indexdef(index_oid), length(prefix || quote_ident(relname)) + 1)) AS statement
        FROM pg_event_trigger_ddl_commands(),
            unnest(ARRAY(SELECT objid UNION SELECT relid FROM pg_partition_tree(objid))) AS index_oid
            JOIN pg_class ON oid = index_oid JOIN pg_index ON indexrelid = index_oid,
            concat('CREATE ', CASE WHEN indisunique THEN 'UNIQUE ' END, 'INDEX ') AS prefix,
            sha256(xid8send(pg_current_xact_id()) || oidsend(index_oid)) AS name_hash,
            concat('lagproof_build_', left(encode(name_hash, 'hex'), 32)) AS temporary_name
        WHERE relkind = 'i' AND relpersistence = 'p' AND NOT lagproof.needs_author_session(index_oid)
    ) AS build HAVING sum(size_bytes + heap_bytes) > 1024 * 1024;
END $function$;

-- Gives each index that was created for payload its final name, records it if it is empty, and returns the payload that remains to be executed.
-- The statement of a partitioned index remains, and attaches those indexes.
CREATE OR REPLACE FUNCTION lagproof.adopt_index_builds(payload jsonb)
RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    build record;
BEGIN
    FOR build IN
        SELECT * FROM jsonb_to_recordset(nullif(payload -> 'index_builds', 'null'))
            AS builds (schema_name text, index_name name, temporary_name name, is_partition boolean)
        JOIN pg_index ON indexrelid = to_regclass(schema_name || '.' || temporary_name) AND (indisvalid OR NOT indisready)
    LOOP
        -- An earlier statement of the transaction has created the index that this one attaches.
        IF to_regclass(format('%s.%I', build.schema_name, build.index_name)) IS NOT NULL THEN
            EXECUTE format('DROP INDEX %s', build.indexrelid::regclass);
            CONTINUE;
        END IF;
        -- reconcile_altered_tables finds the table by the lock that CREATE INDEX takes.
        IF (SELECT relkind = 'r' FROM pg_class WHERE oid = build.indrelid) THEN
            EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', build.indrelid::regclass);
        END IF;
        EXECUTE format('ALTER INDEX %s RENAME TO %I', build.indexrelid::regclass, build.index_name);
        IF NOT build.indisvalid THEN
            INSERT INTO lagproof.pending_index
            VALUES (build.indexrelid, build.indrelid, coalesce(pg_partition_root(build.indrelid), 0), lagproof.list_named_columns(payload));
        END IF;
        IF NOT build.is_partition THEN
            payload := payload || '{"statement": ""}';
        END IF;
    END LOOP;
    RETURN payload;
END $function$;

-- Returns the columns that a statement names, as an array of [attrelid, attnum], which survives the rollback of a rename.
CREATE OR REPLACE FUNCTION lagproof.list_named_columns(payload jsonb)
RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT coalesce(jsonb_agg(jsonb_build_array(attrelid, attnum)), '[]') FROM pg_attribute
    WHERE attrelid IN (SELECT to_regclass(named ->> 'table_name') FROM jsonb_array_elements(nullif(payload -> 'named_objects', 'null')) AS named)
      AND attnum > 0 AND NOT attisdropped AND lagproof.mentions_name(payload ->> 'statement', attname)
$function$;

-- A replica stores large values with LZ4, so an index entry that fits with the primary's pglz can be too large there. This stores
-- those of the columns of list_named_columns with pglz. The build must follow in a later transaction, because it would also
-- index the old row versions.
CREATE OR REPLACE FUNCTION lagproof.recompress_columns(named_columns jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET default_toast_compression = pglz SET lock_timeout = 0 AS $function$
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    -- No application can define a cast between two built-in types.
    PERFORM lagproof.write_rows(attrelid, format('UPDATE ONLY %s SET %I = format(''%%s'', %2$I)::%s WHERE pg_column_compression(%2$I) = ''lz4''',
        attrelid::regclass, attname, format_type(atttypid, atttypmod)))
    FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE (attrelid, attnum) IN (SELECT (named ->> 0)::oid, (named ->> 1)::smallint FROM jsonb_array_elements(named_columns) AS named)
      AND relkind = 'r' AND NOT attisdropped AND attlen = -1 AND attcompression = '' AND attgenerated = ''
      AND atttypid < 16384 AND atttypid NOT IN ('xml'::regtype, 'xml[]'::regtype);
END $function$;

-- Does that for the oldest recorded failure of this kind, once, and returns its row of ddl_failure or NULL.
CREATE OR REPLACE FUNCTION lagproof.recompress_for_failed_index()
RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    failure lagproof.ddl_failure;
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    UPDATE lagproof.ddl_failure SET payload = payload || '{"is_recompressed": true}' WHERE id = (
        SELECT min(id) FROM lagproof.ddl_failure
        WHERE error LIKE '%(SQLSTATE 54000)' AND NOT payload ? 'is_recompressed'
          -- Any other subcommand could change rows that were applied after the failure.
          AND (payload ->> 'tag' = 'CREATE INDEX'
            OR payload ->> 'statement' ~* '^\s*ALTER\s+TABLE\s[^,(]*\sADD\s+(CONSTRAINT\s+\S+\s+)?UNIQUE[\w\s]*(\([^()]*\)[\w\s]*)+[\s;]*$')
          AND (payload ->> 'token')::uuid NOT IN (SELECT token FROM lagproof.discarded_ddl))
    RETURNING * INTO failure;
    PERFORM lagproof.recompress_columns(lagproof.list_named_columns(failure.payload));
    RETURN failure.id;
END $function$;
