-- Replays statements on a target whose tables hold only part of their rows. A statement keeps its place in the log: if the
-- rows of a table make it fail, that table is emptied and loaded again. Only the validation of a foreign key waits instead.

-- Makes the initial copy load a table again. Without matching signatures, its next round deletes the chunks and the rows.
CREATE OR REPLACE FUNCTION lagproof.invalidate_chunks(relation_oid oid)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF to_regclass('lagproof.copy_chunk') IS NOT NULL THEN
        UPDATE lagproof.copy_chunk SET table_signature = '', is_settled = false WHERE table_oid = relation_oid;
        PERFORM lagproof.drop_unfinished_indexes(relation_oid => relation_oid);
    END IF;
END $function$;

-- Returns what determines the text form of the keys that the initial copy has stored as chunk bounds or in its queue.
CREATE OR REPLACE FUNCTION lagproof.list_key_formats()
RETURNS TABLE (relation_oid oid, key_format text) LANGUAGE plpgsql AS $function$
BEGIN
    IF to_regclass('lagproof.copy_chunk') IS NULL THEN
        RETURN;
    END IF;
    RETURN QUERY WITH RECURSIVE key_type (table_oid, type_oid) AS (
        SELECT indrelid, atttypid FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
        WHERE (indisprimary OR indisreplident) AND atttypid >= 16384
          AND indrelid IN (SELECT table_oid FROM lagproof.copy_chunk WHERE NOT is_settled UNION SELECT table_oid FROM lagproof.copy_queue)
        UNION
        SELECT table_oid, unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid)))
        FROM key_type JOIN pg_type ON oid = type_oid)
    SELECT table_oid, (oid, enumlabel)::text FROM key_type JOIN pg_enum ON enumtypid = type_oid
    UNION
    SELECT table_oid, (oid, ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum))::text
    FROM key_type JOIN pg_type ON oid = type_oid WHERE typrelid <> 0;
END $function$;

-- Defers a statement whose only action adds or validates a foreign key, and reports whether it did.
CREATE OR REPLACE FUNCTION lagproof.defer_foreign_key(payload jsonb, relation regclass, constraint_name name)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    name_pattern text := '(?:(?:"[^"]+")+|\w+)';
    columns_pattern text := '\s*\([^()]*\)';
    referenced_name text[] := regexp_match(payload ->> 'statement', format(
        '^\s*ALTER\s+TABLE\s+(?:IF\s+EXISTS\s+)?(?:ONLY\s+)?%1$s(?:\.%1$s)?\s+(?:VALIDATE\s+CONSTRAINT\s+%1$s|'
        'ADD\s+(?:CONSTRAINT\s+%1$s\s+)?FOREIGN\s+KEY%2$s\s*REFERENCES\s+(%1$s(?:\.%1$s)?)(?:%2$s)?(?:\s[\w\s]*(?:%2$s[\w\s]*)?)?)[\s;]*$',
        name_pattern, columns_pattern), 'i');
    referenced_oid oid;
BEGIN
    IF referenced_name IS NULL THEN
        RETURN false;
    END IF;
    PERFORM set_config('search_path', payload #>> '{settings,search_path}', true);
    referenced_oid := pg_catalog.to_regclass(referenced_name[1]);
    PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
    referenced_oid := coalesce(referenced_oid, (SELECT confrelid FROM pg_constraint WHERE conrelid = relation AND conname = constraint_name));
    PERFORM lagproof.defer_statement(200, relation, constraint_name, format('SELECT lagproof.execute_captured_statement(%L)',
        payload - 'sequences' - 'missing_values'), referenced_oid)
    WHERE referenced_oid IS NOT NULL;
    RETURN FOUND;
END $function$;

-- Replays a statement that creates or attaches a partition, with only the indexes of the partitioned tables, which have no
-- entries. The other partitions' stay deferred. It returns false, and changes nothing, if the statement may need more.
CREATE OR REPLACE FUNCTION lagproof.add_partition_alone(payload jsonb)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    captured_statement text := payload ->> 'statement';
    is_attach boolean := payload ->> 'tag' = 'ALTER TABLE' AND captured_statement ~* '^[^,;(]*\mATTACH\s+PARTITION\M';
    named_oids oid[];
    root_oids oid[];
BEGIN
    IF NOT is_attach AND (payload ->> 'tag' <> 'CREATE TABLE' OR captured_statement ~* '\m(REFERENCES|INHERITS)\M') THEN
        RETURN false;
    END IF;
    named_oids := ARRAY(SELECT oid FROM pg_class WHERE CASE WHEN relkind IN ('r', 'p') AND lagproof.mentions_name(captured_statement, relname)
        THEN lagproof.mentions_column(captured_statement, relname) END);
    root_oids := ARRAY(SELECT pg_partition_root(oid) FROM pg_class WHERE oid = ANY (named_oids) AND relkind = 'p');
    IF NOT EXISTS (SELECT FROM lagproof.deferred_statement WHERE root_oid = ANY (root_oids)) OR EXISTS (
        SELECT FROM lagproof.deferred_statement
        WHERE ARRAY[root_oid, referenced_root_oid] && root_oids AND (stage > 4 OR table_name IS NULL)
    ) OR EXISTS (
        -- A unique index that is attached to an invalid one cannot be deferred again.
        SELECT FROM pg_class WHERE oid = ANY (named_oids) AND relkind = 'r' AND (is_attach AND NOT lagproof.is_table_exact(oid)
            OR EXISTS (SELECT FROM lagproof.deferred_statement WHERE root_oid = oid OR table_name = oid::regclass::text))
    ) THEN
        RETURN false;
    END IF;
    PERFORM lagproof.run_deferred_statement(id) FROM unnest(ARRAY(
        SELECT id FROM lagproof.deferred_statement JOIN pg_class ON oid = to_regclass(table_name)
        WHERE root_oid = ANY (root_oids) AND stage = 2 AND relkind = 'p' ORDER BY id)) AS id;
    PERFORM lagproof.execute_captured_statement(payload);
    -- The deferred statements of an attached tree would have the wrong root.
    IF EXISTS (SELECT FROM unnest(root_oids) AS root_oid WHERE pg_partition_root(root_oid) <> root_oid) THEN
        RAISE 'the statement needs the deferred objects';
    END IF;
    RETURN true;
EXCEPTION WHEN raise_exception OR integrity_constraint_violation OR syntax_error_or_access_rule_violation THEN
    RETURN false;
END $function$;

-- Raises an error if no deferred statement will make an invalid partitioned index valid, which only ATTACH PARTITION does.
CREATE OR REPLACE FUNCTION lagproof.require_attachable_indexes()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF EXISTS (
        SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE relkind = 'I' AND NOT indisvalid AND NOT EXISTS (
            SELECT FROM lagproof.deferred_statement WHERE starts_with(statement, format('ALTER INDEX %s ATTACH ', oid::regclass)))
    ) THEN
        RAISE 'the statement needs the deferred objects';
    END IF;
END $function$;

-- Replays DROP TABLE without CASCADE, and discards the deferred statements of the dropped tables instead of running them. It
-- returns false, and changes nothing, for any other statement or if that could leave something invalid.
CREATE OR REPLACE FUNCTION lagproof.drop_table_alone(payload jsonb)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF payload ->> 'tag' <> 'DROP TABLE' OR payload ->> 'statement' ~* '\mCASCADE\M'
        OR EXISTS (SELECT FROM lagproof.deferred_statement WHERE table_name IS NULL OR stage = 200) THEN
        RETURN false;
    END IF;
    PERFORM lagproof.execute_captured_statement(payload);
    DELETE FROM lagproof.deferred_statement WHERE to_regclass(table_name) IS NULL;
    PERFORM lagproof.require_attachable_indexes();
    RETURN true;
EXCEPTION WHEN raise_exception OR syntax_error_or_access_rule_violation THEN
    RETURN false;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.execute_on_partial_copy(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    key_formats jsonb := (SELECT jsonb_agg(stored) FROM lagproof.list_key_formats() AS stored WHERE payload ->> 'tag' ~ '^(ALTER|DROP) ');
    requires_all_objects boolean := false;
    has_created_objects boolean;
    emptied_oids oid[] := '{}';
    schema_name text;
    table_name text;
    constraint_name text;
    violating_oid oid;
    -- Only the applier delivers the later changes of a table that a statement creates. The replay after a gap does not.
    earlier_oids oid[] := CASE WHEN payload ->> 'tag' = 'CREATE TABLE' AND current_setting('lagproof.is_writer', true) = 'on'
        AND to_regclass('lagproof.copy_chunk') IS NOT NULL THEN ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r') END;
    is_executed boolean;
BEGIN
    PERFORM lagproof.relink_objects();
    is_executed := lagproof.add_partition_alone(payload) OR lagproof.drop_table_alone(payload) OR lagproof.replay_without_builds(payload);
    WHILE NOT is_executed LOOP
        has_created_objects := false;
        BEGIN
            PERFORM lagproof.create_affected_objects(payload ->> 'tag', payload ->> 'statement', requires_all_objects);
            has_created_objects := true;
            PERFORM lagproof.execute_captured_statement(payload);
            EXIT;
        EXCEPTION
            WHEN undefined_object OR undefined_table OR invalid_foreign_key THEN
                -- The statement can need an object that the rows have kept deferred.
                IF requires_all_objects THEN
                    RAISE;
                END IF;
                requires_all_objects := true;
            WHEN integrity_constraint_violation THEN
                GET STACKED DIAGNOSTICS schema_name = SCHEMA_NAME, table_name = TABLE_NAME, constraint_name = CONSTRAINT_NAME;
                SELECT oid INTO violating_oid FROM pg_class
                WHERE relname = table_name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = schema_name)
                  AND lagproof.find_publication(oid) IS NOT NULL AND oid <> ALL (emptied_oids);
                IF NOT FOUND THEN
                    RAISE;
                END IF;
                IF SQLSTATE = '23503' AND has_created_objects AND emptied_oids = '{}' THEN
                    EXIT WHEN lagproof.defer_foreign_key(payload, violating_oid, constraint_name::name);
                END IF;
                PERFORM lagproof.clear_table(violating_oid), lagproof.invalidate_chunks(violating_oid);
                emptied_oids := emptied_oids || violating_oid;
        END;
    END LOOP;
    -- A new table is empty, and so exact. It needs no load and keeps its indexes.
    IF earlier_oids IS NOT NULL THEN
        INSERT INTO lagproof.copy_chunk (table_oid, chunk_index, row_count, source_snapshot, table_signature, is_settled)
        SELECT oid, -1, 0, '', 'created', true FROM (SELECT oid FROM pg_class WHERE relkind = 'r' EXCEPT SELECT unnest(earlier_oids)) AS created
        WHERE lagproof.find_publication(oid) IS NOT NULL;
    END IF;
    PERFORM lagproof.invalidate_chunks(relation_oid) FROM (
        SELECT * FROM jsonb_to_recordset(key_formats) AS stored (relation_oid oid, key_format text)
        EXCEPT SELECT * FROM lagproof.list_key_formats() WHERE key_formats IS NOT NULL) AS changed;
    PERFORM lagproof.defer_objects(includes_non_unique => false), lagproof.forget_dropped_failures(payload ->> 'statement');
END $function$;
