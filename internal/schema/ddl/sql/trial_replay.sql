-- Replays DDL on tables with deferred indexes without building those. A trial, which is rolled back, empties the tables, creates
-- the deferred objects and runs the statement. That shows the indexes that the tables must have afterwards. The statement then
-- runs on the real tables, and whatever they lack of those indexes becomes their deferred statements.

-- Returns the statements that create the indexes of the tables, with the columns of lagproof.deferred_statement.
CREATE OR REPLACE FUNCTION lagproof.describe_indexes(table_oids oid[])
RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT coalesce(jsonb_agg(jsonb_build_object(
        'stage', stage, 'statement', statement, 'object_name', relname, 'table_oid', indrelid, 'index_oid', indexrelid,
        'is_key', indisprimary OR indisreplident,
        'is_early', stage = 1 AND statement = pg_get_indexdef(indexrelid) AND indimmediate AND NOT lagproof.needs_author_session(indexrelid))
        ORDER BY stage, indexrelid), '[]')
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid, lagproof.build_index_statements(indexrelid)
    WHERE indrelid = ANY (table_oids) AND relname !~ '^lagproof_deferred_[0-9]+$'
$function$;

-- Returns describe_indexes after the trial, and for each index OID of the trial the row of deferred_statement that built it.
CREATE OR REPLACE FUNCTION lagproof.try_on_empty_tables(payload jsonb, table_oids oid[], OUT expected jsonb, OUT build_ids jsonb)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    builds jsonb := (
        SELECT jsonb_agg(jsonb_build_object('id', id, 'object_name', object_name, 'table_oid', to_regclass(table_name)::oid))
        FROM lagproof.deferred_statement WHERE stage = 1 AND to_regclass(table_name) = ANY (table_oids));
BEGIN
    EXECUTE (SELECT format('TRUNCATE %s CASCADE', string_agg(DISTINCT format('ONLY %s', table_oid::regclass), ', '))
        FROM jsonb_to_recordset(builds) AS build (table_oid oid));
    PERFORM lagproof.require_deferred_objects(table_oids);
    SELECT jsonb_object_agg(indexrelid, id) INTO build_ids
    FROM jsonb_to_recordset(builds) AS build (id bigint, object_name name, table_oid oid)
    JOIN pg_index ON indrelid = table_oid JOIN pg_class ON pg_class.oid = indexrelid AND relname = object_name;
    PERFORM lagproof.execute_captured_statement(payload);
    expected := lagproof.describe_indexes(table_oids);
    RAISE SQLSTATE 'LPTRY' USING MESSAGE = 'roll back the trial';
EXCEPTION WHEN SQLSTATE 'LPTRY' THEN
    NULL;
END $function$;

-- Reports whether a statement has one action, on one index or constraint. If that object is deferred, it changes nothing else.
CREATE OR REPLACE FUNCTION lagproof.names_only_an_index(statement text)
RETURNS boolean LANGUAGE sql IMMUTABLE AS $function$
    SELECT statement ~* '^\s*((ALTER|DROP)\s+INDEX\M|ALTER\s+TABLE\M.*\m(DROP|RENAME)\s+CONSTRAINT\M)' AND statement !~* ',|\mCASCADE\M'
$function$;

-- Makes the deferred statements of the tables those of expected that the tables lack. A build keeps its ID, by which the agent
-- has queued it.
CREATE OR REPLACE FUNCTION lagproof.replace_deferred_statements(table_oids oid[], old_ids bigint[], expected jsonb, build_ids jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    actual text[] := ARRAY(SELECT jsonb_array_elements(lagproof.describe_indexes(table_oids)) ->> 'statement');
    lacking record;
BEGIN
    IF EXISTS (SELECT unnest(actual) EXCEPT SELECT jsonb_array_elements(expected) ->> 'statement') THEN
        RAISE 'the statement needs the deferred objects';
    END IF;
    FOR lacking IN
        SELECT *, CASE stage WHEN 1 THEN (build_ids ->> index_oid::text)::bigint END AS build_id FROM jsonb_to_recordset(expected)
            AS described (stage integer, statement text, object_name text, table_oid oid, index_oid oid, is_key boolean, is_early boolean)
        WHERE statement NOT IN (SELECT unnest(actual))
    LOOP
        IF lacking.is_key THEN
            RAISE 'the statement needs the deferred objects';
        END IF;
        DELETE FROM lagproof.deferred_statement WHERE id = lacking.build_id;
        old_ids := array_remove(old_ids, lacking.build_id);
        INSERT INTO lagproof.deferred_statement (id, stage, object_name, statement, table_name, root_oid, referenced_root_oid, is_early)
        OVERRIDING SYSTEM VALUE VALUES (
            coalesce(lacking.build_id, nextval(pg_get_serial_sequence('lagproof.deferred_statement', 'id'))), lacking.stage,
            lacking.object_name, lacking.statement, lacking.table_oid::regclass::text,
            coalesce(pg_partition_root(lacking.table_oid), lacking.table_oid), 0, lacking.is_early);
    END LOOP;
    PERFORM lagproof.drop_unfinished_indexes(id) FROM lagproof.deferred_statement WHERE id = ANY (old_ids) AND stage = 1;
    DELETE FROM lagproof.deferred_statement WHERE id = ANY (old_ids);
    PERFORM lagproof.require_attachable_indexes();
END $function$;

-- Returns false, and changes nothing, unless the statement alters tables or indexes of which only indexes and their constraints
-- are deferred, and has the effect of its trial.
CREATE OR REPLACE FUNCTION lagproof.replay_without_builds(payload jsonb)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    command_tag text := payload ->> 'tag';
    captured_statement text := payload ->> 'statement';
    named_oids oid[];
    old_ids bigint[];
    table_oids oid[];
    trial record;
BEGIN
    IF command_tag NOT IN ('ALTER TABLE', 'ALTER INDEX', 'DROP INDEX') THEN
        RETURN false;
    END IF;
    named_oids := lagproof.list_affected_tables(command_tag, captured_statement);
    old_ids := ARRAY(SELECT lagproof.list_deferred_statements(named_oids));
    IF NOT coalesce((SELECT bool_or(stage = 1) AND bool_and(stage <= 4 AND table_name IS NOT NULL)
            FROM lagproof.deferred_statement WHERE id = ANY (old_ids)), false)
        OR EXISTS (SELECT FROM lagproof.list_tables_with_required_keys(command_tag, captured_statement)) THEN
        RETURN false;
    END IF;
    table_oids := ARRAY(
        SELECT coalesce(relid::oid, root_oid) FROM (
            SELECT root_oid FROM lagproof.deferred_statement WHERE id = ANY (old_ids)
            UNION SELECT coalesce(pg_partition_root(named_oid), named_oid)::oid FROM unnest(named_oids) AS named_oid
        ) AS roots LEFT JOIN pg_partition_tree(root_oid) ON true);
    SELECT * INTO trial FROM lagproof.try_on_empty_tables(payload, table_oids);
    BEGIN
        PERFORM lagproof.execute_captured_statement(payload);
    EXCEPTION WHEN undefined_object OR undefined_table THEN
        IF NOT lagproof.names_only_an_index(captured_statement) THEN
            RAISE;
        END IF;
    END;
    PERFORM lagproof.replace_deferred_statements(table_oids, old_ids, trial.expected, trial.build_ids);
    RETURN true;
EXCEPTION
    WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
        RAISE;
    WHEN OTHERS THEN
        -- The replay with the deferred objects raises any error that is the statement's own.
        RETURN false;
END $function$;
