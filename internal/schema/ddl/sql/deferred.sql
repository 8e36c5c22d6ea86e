-- Objects that a target drops for the initial copy and creates again afterwards: secondary indexes,
-- which slow the load; unique and exclusion constraints, which chunks of different ages can violate;
-- NOT VALID check and not-null constraints, which old rows can violate; and check constraints that call
-- user code or read the clock or a setting, whose result can differ from the one that the primary got.

-- Reports whether statement may refer to the identifier object_name. False positives are harmless.
CREATE OR REPLACE FUNCTION lagproof.mentions_name(statement text, object_name text)
RETURNS boolean LANGUAGE sql IMMUTABLE AS $function$
    SELECT strpos(lower(statement COLLATE "C"), lower(replace(object_name, '"', '""') COLLATE "C")) > 0
$function$;

-- Returns the statements that create an index again, with its constraint and its attributes.
CREATE OR REPLACE FUNCTION lagproof.build_index_statements(index_oid oid)
RETURNS TABLE (stage integer, statement text) LANGUAGE sql STABLE AS $function$
    SELECT step.stage, step.statement
    FROM pg_index
    JOIN pg_class ON pg_class.oid = indexrelid
    LEFT JOIN pg_constraint ON conindid = indexrelid AND contype IN ('u', 'x')
    CROSS JOIN format('ALTER TABLE ONLY %s ', indrelid::regclass) AS alter_table
    CROSS JOIN LATERAL (
        VALUES
            (CASE relkind WHEN 'i' THEN 1 ELSE 2 END,
             CASE WHEN conname IS NOT NULL AND (indisexclusion OR relkind = 'I')
                THEN alter_table || format('ADD CONSTRAINT %I %s', conname, pg_get_constraintdef(pg_constraint.oid))
                ELSE pg_get_indexdef(indexrelid) END),
            (2, CASE WHEN conname IS NOT NULL AND NOT indisexclusion AND relkind = 'i'
                THEN alter_table || format('ADD CONSTRAINT %I UNIQUE USING INDEX %I%s%s', conname, relname,
                    CASE WHEN condeferrable THEN ' DEFERRABLE' END, CASE WHEN condeferred THEN ' INITIALLY DEFERRED' END) END),
            (4, CASE WHEN indisclustered THEN alter_table || format('CLUSTER ON %I', relname) END),
            (4, format('COMMENT ON INDEX %s IS ', indexrelid::regclass) || quote_literal(obj_description(indexrelid, 'pg_class')))
        UNION ALL
        SELECT 3, format('ALTER INDEX %s ATTACH PARTITION %s', inhparent::regclass, inhrelid::regclass)
        FROM pg_inherits WHERE inhrelid = indexrelid
        UNION ALL
        SELECT 4, format('ALTER INDEX %s ALTER COLUMN %s SET STATISTICS %s', indexrelid::regclass, attnum, attstattarget)
        FROM pg_attribute WHERE attrelid = indexrelid AND attstattarget >= 0
    ) AS step (stage, statement)
    WHERE indexrelid = index_oid AND step.statement IS NOT NULL
$function$;

-- Reports whether the initial copy has made a table equal to the primary's at the applied position.
CREATE OR REPLACE FUNCTION lagproof.is_table_exact(relation_oid oid)
RETURNS boolean LANGUAGE plpgsql AS $function$
BEGIN
    IF to_regclass('lagproof.copy_chunk') IS NULL THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM lagproof.copy_chunk WHERE table_oid = relation_oid AND is_settled)
        AND NOT EXISTS (SELECT FROM lagproof.copy_queue WHERE table_oid = relation_oid);
END $function$;

-- Returns the indexes that the initial copy does not need, with the root of each one's partition tree. An exact table keeps its
-- unique indexes.
CREATE OR REPLACE FUNCTION lagproof.list_deferrable_indexes(includes_non_unique boolean)
RETURNS TABLE (index_oid oid, root_index_oid oid) LANGUAGE sql AS $function$
    SELECT unnest(array_agg(indexrelid)), coalesce(pg_partition_root(indexrelid), indexrelid)::oid
    FROM pg_index
    JOIN pg_class AS indexed ON indexed.oid = indrelid AND indexed.relkind IN ('r', 'p')
    JOIN pg_class AS own ON own.oid = indexrelid AND own.relname !~ '^lagproof_deferred_[0-9]+$'
    GROUP BY 2
    HAVING bool_and(indisvalid AND NOT indisprimary AND NOT indisreplident
        AND (includes_non_unique OR indisunique OR indisexclusion)
        AND indrelid IN (SELECT table_oid FROM lagproof.list_table_states()))
      AND (includes_non_unique OR NOT bool_and(
        indexed.relkind = 'p' OR (indisunique OR indisexclusion) AND NOT indisprimary AND lagproof.is_table_exact(indrelid)))
$function$;

CREATE OR REPLACE FUNCTION lagproof.defer_statement(
    stage integer, table_oid oid, object_name text, statement text, referenced_oid oid DEFAULT 0)
RETURNS void LANGUAGE sql AS $function$
    INSERT INTO lagproof.deferred_statement (stage, object_name, statement, table_name, root_oid, referenced_root_oid)
    SELECT stage, object_name, statement, table_oid::regclass::text,
        coalesce(pg_partition_root(table_oid), table_oid), coalesce(pg_partition_root(referenced_oid), referenced_oid)
    WHERE statement IS NOT NULL
$function$;

CREATE OR REPLACE FUNCTION lagproof.is_unstable_check(constraint_oid oid)
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT pg_get_constraintdef(constraint_oid) ~ '\m(now\(|age\(|\w+_timestamp\(|CURRENT_|LOCALTIME|SESSION_USER|current_setting\()' OR EXISTS (
        SELECT FROM pg_depend JOIN pg_proc ON pg_proc.oid = refobjid JOIN pg_language ON pg_language.oid = prolang
        WHERE classid = 'pg_constraint'::regclass AND objid = constraint_oid AND refclassid = 'pg_proc'::regclass AND lanname NOT IN ('c', 'internal'))
    -- pg_depend omits built-in functions. Those that depend on TimeZone or DateStyle are STABLE, or output functions.
    OR EXISTS (
        SELECT FROM pg_constraint WHERE oid = constraint_oid AND (conbin::text ~ 'COERCEVIAIO' OR EXISTS (
            SELECT FROM regexp_matches(conbin::text, 'funcid (\d+)', 'g') AS called
            WHERE (SELECT provolatile FROM pg_proc WHERE oid = called[1]::oid) = 's')))
$function$;

-- Disables the check constraints of a table that has an unstable or NOT VALID one, and returns their number. If there are none,
-- it disables the unstable checks of all domains and returns -1. It returns 0 if it changed nothing. This is a
-- direct write to a system catalog. No other session sees it, because the transaction cannot commit before it has called restore_checks.
CREATE OR REPLACE FUNCTION lagproof.suspend_checks(relation regclass)
RETURNS integer LANGUAGE plpgsql AS $function$
DECLARE
    check_count integer;
BEGIN
    IF has_table_privilege('pg_class', 'UPDATE')
        AND true IN (SELECT NOT convalidated OR lagproof.is_unstable_check(oid) FROM pg_constraint WHERE conrelid = relation AND contype = 'c') THEN
        SELECT relchecks INTO check_count FROM pg_class WHERE oid = relation AND relchecks > 0 FOR NO KEY UPDATE;
        INSERT INTO lagproof.suspended_checks SELECT relation WHERE check_count > 0;
        UPDATE pg_class SET relchecks = 0 WHERE oid = relation AND relchecks > 0;
    END IF;
    IF check_count IS NULL AND has_table_privilege('pg_constraint', 'UPDATE') THEN
        -- PostgreSQL ignores a domain's constraint of any other type.
        WITH suspended AS (
            UPDATE pg_constraint SET contype = 't' WHERE CASE WHEN contypid >= 16384 AND contype = 'c' THEN lagproof.is_unstable_check(oid) END RETURNING oid)
        INSERT INTO lagproof.suspended_checks SELECT 0 FROM suspended LIMIT 1;
        check_count := -FOUND::integer;
    END IF;
    RETURN coalesce(check_count, 0);
END $function$;

CREATE OR REPLACE FUNCTION lagproof.restore_checks(relation regclass, check_count integer)
RETURNS void LANGUAGE sql AS $function$
    UPDATE pg_class SET relchecks = check_count WHERE oid = relation AND check_count > 0;
    UPDATE pg_constraint SET contype = 'c' WHERE contypid >= 16384 AND contype = 't' AND check_count < 0;
    DELETE FROM lagproof.suspended_checks WHERE table_oid = CASE WHEN check_count > 0 THEN relation::oid ELSE 0 END;
$function$;

CREATE OR REPLACE FUNCTION lagproof.require_restored_checks()
RETURNS trigger LANGUAGE plpgsql AS $function$
BEGIN
    IF EXISTS (SELECT FROM lagproof.suspended_checks) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('the check constraints of table %s are still suspended', NEW.table_oid::regclass);
    END IF;
    RETURN NULL;
END $function$;

DO $block$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'lagproof.suspended_checks'::regclass) THEN
        CREATE CONSTRAINT TRIGGER require_restored_checks AFTER INSERT ON lagproof.suspended_checks INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION lagproof.require_restored_checks();
        ALTER TABLE lagproof.suspended_checks ENABLE ALWAYS TRIGGER require_restored_checks;
    END IF;
END $block$;

-- Validates a check constraint that is valid on the primary, as the table's owner. It stays NOT VALID if a row fails it in this
-- session. Stored rows of deferred_statement call this function by name.
CREATE OR REPLACE FUNCTION lagproof.mark_validated(relation regclass, constraint_name name)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.execute_as_role(jsonb_build_object(
        'role', pg_get_userbyid(lagproof.choose_role(relation)),
        'settings', jsonb_build_object('search_path', lagproof.get_search_path(relation), 'row_security', 'on'),
        'statement', format('ALTER TABLE %s VALIDATE CONSTRAINT %I', relation, constraint_name)));
EXCEPTION WHEN integrity_constraint_violation OR plpgsql_error OR data_exception OR syntax_error_or_access_rule_violation THEN
    NULL;
END $function$;

-- Records and drops the objects that must not exist during the initial copy.
CREATE OR REPLACE FUNCTION lagproof.defer_objects(includes_non_unique boolean, constraint_stage integer DEFAULT 100)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    index_oids oid[] := ARRAY(SELECT index_oid FROM lagproof.list_deferrable_indexes(includes_non_unique));
    constraint_oids oid[] := ARRAY(
        SELECT oid FROM pg_constraint
        WHERE conrelid <> 0 AND conparentid = 0 AND coninhcount = 0
          AND (contype IN ('c', 'n') AND NOT convalidated OR conindid = ANY (index_oids)
            OR contype = 'c' AND lagproof.is_unstable_check(oid)));
    drop_statement text;
BEGIN
    PERFORM lagproof.defer_statement(stage, indrelid, relname, statement)
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid, lagproof.build_index_statements(indexrelid)
    WHERE indexrelid = ANY (index_oids);
    -- The index of a deferrable constraint would reject the applier's rows until it has that constraint.
    UPDATE lagproof.deferred_statement SET is_early = true WHERE index_oids <> '{}' AND stage = 1 AND statement IN (
        SELECT pg_get_indexdef(indexrelid) FROM unnest(index_oids) AS index_oid JOIN pg_index ON indexrelid = index_oid
        WHERE indimmediate AND NOT lagproof.needs_author_session(index_oid));
    PERFORM lagproof.defer_statement(constraint_stage, conrelid, conname,
        format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(oid))
            || CASE WHEN contype = 'c' AND convalidated
                THEN format(' NOT VALID; SELECT lagproof.mark_validated(%L, %L)', conrelid::regclass, conname) ELSE '' END,
        confrelid)
    FROM pg_constraint WHERE oid = ANY (constraint_oids) AND contype IN ('c', 'n', 'f');
    PERFORM lagproof.defer_statement(constraint_stage, conrelid, conname,
        format('COMMENT ON CONSTRAINT %I ON %s IS ', conname, conrelid::regclass) || quote_literal(obj_description(oid, 'pg_constraint')))
    FROM pg_constraint WHERE oid = ANY (constraint_oids);

    FOREACH drop_statement IN ARRAY ARRAY(
        SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname)
        FROM pg_constraint WHERE oid = ANY (constraint_oids) ORDER BY contype
    ) || ARRAY(
        SELECT format('DROP INDEX IF EXISTS %s', oid::regclass) FROM pg_class WHERE oid = ANY (index_oids) AND NOT relispartition
    ) LOOP
        EXECUTE drop_statement;
    END LOOP;
    -- A child keeps an inherited constraint that it also declares. It must get it back before its parent does.
    IF constraint_oids <> '{}' THEN
        PERFORM lagproof.defer_objects(includes_non_unique, constraint_stage - 1);
    END IF;
END $function$;

-- Drops the indexes that concurrent builds of deferred statements have not completed: that of one statement, those of one table,
-- or all. The agent cancels a build for whose lock this waits.
CREATE OR REPLACE FUNCTION lagproof.drop_unfinished_indexes(statement_id bigint DEFAULT NULL, relation_oid oid DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $function$
DECLARE
    drop_statement text;
BEGIN
    FOREACH drop_statement IN ARRAY ARRAY(
        SELECT format('DROP INDEX IF EXISTS %s', indexrelid::regclass) FROM pg_class JOIN pg_index ON indexrelid = oid
        WHERE relname ~ ('^lagproof_deferred_' || coalesce(statement_id::text, '[0-9]+') || '$') AND NOT relispartition
          AND (relation_oid IS NULL OR indrelid = relation_oid)
    ) LOOP
        EXECUTE drop_statement;
    END LOOP;
END $function$;

-- Runs one deferred statement and removes it, atomically.
CREATE OR REPLACE FUNCTION lagproof.run_deferred_statement(statement_id bigint)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    statement_text text;
BEGIN
    DELETE FROM lagproof.deferred_statement WHERE id = statement_id RETURNING statement INTO statement_text;
    IF FOUND THEN
        PERFORM lagproof.drop_unfinished_indexes(statement_id);
        EXECUTE statement_text;
    END IF;
END $function$;

-- Runs a statement with is_early, or gives the index that was built concurrently for it its name. It does neither if DDL has
-- run the statement or restarted the load of its table meanwhile.
CREATE OR REPLACE FUNCTION lagproof.complete_early_build(statement_id bigint, was_concurrent boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    relation regclass := (SELECT to_regclass(table_name) FROM lagproof.deferred_statement WHERE id = statement_id);
    built regclass;
    index_name text;
BEGIN
    IF relation IS NOT NULL THEN
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE %s MODE', relation, CASE WHEN was_concurrent THEN 'UPDATE EXCLUSIVE' END);
    END IF;
    IF lagproof.is_table_exact(relation) AND NOT was_concurrent THEN
        PERFORM lagproof.run_deferred_statement(statement_id);
    ELSIF lagproof.is_table_exact(relation) THEN
        SELECT indexrelid INTO built FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indrelid = relation AND relname = 'lagproof_deferred_' || statement_id AND indisvalid;
        DELETE FROM lagproof.deferred_statement WHERE id = statement_id AND built IS NOT NULL RETURNING object_name INTO index_name;
        IF FOUND THEN
            EXECUTE format('ALTER INDEX %s RENAME TO %I', built, index_name);
        END IF;
    END IF;
    PERFORM lagproof.drop_unfinished_indexes(statement_id) WHERE was_concurrent;
END $function$;

-- Returns the tables with a statement of defer_foreign_key that must run before a captured statement, because the latter
-- can remove its author's privileges, or detach a partition that would keep the foreign key.
CREATE OR REPLACE FUNCTION lagproof.list_tables_with_required_keys(command_tag text, captured_statement text)
RETURNS SETOF oid LANGUAGE sql AS $function$
    SELECT root_oid FROM lagproof.deferred_statement
    WHERE stage = 200 AND (command_tag = 'DROP OWNED' OR EXISTS (
        SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE (command_tag = 'REVOKE' AND captured_statement ~* '\m(ALL|REFERENCES|USAGE)\M'
                OR command_tag IN ('ALTER TABLE', 'ALTER SCHEMA') AND captured_statement ~* '\m(OWNER\s+TO|DETACH\s+PARTITION)\M')
          AND relkind IN ('r', 'p') AND coalesce(pg_partition_root(pg_class.oid), pg_class.oid) IN (root_oid, referenced_root_oid)
          AND (lagproof.mentions_name(captured_statement, relname)
            OR captured_statement ~* '\mSCHEMA\M' AND lagproof.mentions_name(captured_statement, nspname))))
$function$;

-- Returns the tables with deferred objects that a captured statement may use, or whose recorded text it may invalidate.
CREATE OR REPLACE FUNCTION lagproof.list_affected_tables(command_tag text, captured_statement text)
RETURNS oid[] LANGUAGE plpgsql AS $function$
DECLARE
    affects_any_table boolean := command_tag ~ '^(ALTER|DROP) ' AND command_tag !~ ' (TABLE|INDEX|VIEW|SEQUENCE|TRIGGER|POLICY)$'
        AND captured_statement ~* '\m(RENAME|CASCADE|SCHEMA|OWNED)\M';
BEGIN
    -- The name that PostgreSQL generates for an unnamed index depends on the existing indexes. A new partitioned index
    -- would take an equal one that was built early and is not yet attached.
    IF command_tag IN ('CREATE FUNCTION', 'CREATE PROCEDURE') OR (command_tag = 'CREATE INDEX' AND captured_statement !~* '\mINDEX\s+ON\M'
            AND (captured_statement ~* '\mON\s+ONLY\M' OR NOT EXISTS (
                SELECT FROM pg_class WHERE CASE WHEN relkind = 'p' THEN lagproof.mentions_column(captured_statement, relname) END)))
        OR captured_statement !~* '\m(RENAME|DROP|TYPE|SCHEMA|PARTITION|INHERITS?|LIKE|REFERENCES|INDEX|CONSTRAINT|UNIQUE|EXCLUDE|CHECK|CLUSTER)\M' THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(
        SELECT root_oid FROM lagproof.deferred_statement
        WHERE affects_any_table OR lagproof.mentions_name(captured_statement, object_name)
        UNION
        SELECT oid FROM pg_class WHERE relkind IN ('r', 'p') AND lagproof.mentions_name(captured_statement, relname)
        UNION
        -- A partitioned index can exist while those of its partitions are deferred.
        SELECT indrelid FROM pg_index JOIN pg_class ON oid = indexrelid WHERE relkind = 'I' AND lagproof.mentions_name(captured_statement, relname));
END $function$;

-- Creates the deferred objects of list_affected_tables. It raises the violation of such an object if requires_all is true,
-- or if the statement drops or renames something that its text names.
CREATE OR REPLACE FUNCTION lagproof.create_affected_objects(command_tag text, captured_statement text, requires_all boolean)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    -- The words that follow the first DROP, RENAME or SET SCHEMA. Where no word does, the statement's own object is meant.
    removal_text text := CASE
        WHEN captured_statement ~* '\m(RENAME\s+TO|SET\s+SCHEMA)\M' THEN captured_statement
        ELSE substring(regexp_replace(captured_statement, '\mDROP\s+(DEFAULT|NOT\s+NULL)\M', '', 'gi') FROM '(?i)\m(?:DROP|RENAME)\M(.*)$') END;
    required_oids oid[];
    table_oids oid[];
BEGIN
    PERFORM lagproof.relink_objects();
    required_oids := ARRAY(SELECT lagproof.list_tables_with_required_keys(command_tag, captured_statement));
    PERFORM lagproof.require_deferred_objects(required_oids) WHERE required_oids <> '{}';
    table_oids := lagproof.list_affected_tables(command_tag, captured_statement);
    IF table_oids = '{}' THEN
        RETURN;
    END IF;
    PERFORM lagproof.create_deferred_objects(table_oids);
    IF requires_all OR EXISTS (
        SELECT FROM lagproof.deferred_statement
        WHERE id IN (SELECT lagproof.list_deferred_statements(table_oids)) AND (
            removal_text ~* '\mCASCADE[\s;]*(,|$)' OR lagproof.list_names(removal_text) && lagproof.list_names(object_name || ' ' || statement))
    ) THEN
        PERFORM lagproof.require_deferred_objects(table_oids);
    END IF;
END $function$;

-- Runs the statements of list_deferred_statements, and raises the first error.
CREATE OR REPLACE FUNCTION lagproof.require_deferred_objects(table_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    statement_id bigint;
BEGIN
    PERFORM lagproof.reconcile_pins(pins_all => true);
    FOREACH statement_id IN ARRAY ARRAY(SELECT lagproof.list_deferred_statements(table_oids)) LOOP
        PERFORM lagproof.run_deferred_statement(statement_id);
    END LOOP;
    PERFORM lagproof.reconcile_pins(pins_all => false);
END $function$;

-- Returns the words of an SQL text that can be names, in lower case. Every ASCII punctuation character but _ and $ ends a word.
-- It also returns each quoted identifier as it is written, because one such as "#" has no word.
CREATE OR REPLACE FUNCTION lagproof.list_names(sql_text text)
RETURNS text[] LANGUAGE sql IMMUTABLE AS $function$
    SELECT ARRAY(
        SELECT regexp_split_to_table(lower(sql_text COLLATE "C"), '[\s!-#%-/:-@[-^`{-~]+')
        UNION SELECT unnest(regexp_matches(sql_text COLLATE "C", '"[^"]+"', 'g'))
        EXCEPT SELECT unnest('{"",alter,table,only,column,constraint,index,if,exists,to,set,add,on,default,not,"null"}'::text[]))
$function$;

-- Reports whether a statement seems to name a column, also one for which list_names returns nothing.
CREATE OR REPLACE FUNCTION lagproof.mentions_column(statement text, column_name text)
RETURNS boolean LANGUAGE sql IMMUTABLE AS $function$
    SELECT lagproof.mentions_name(statement, column_name) AND lagproof.list_names(statement) @> lagproof.list_names(replace(column_name, '"', ' '))
$function$;

-- Returns, in the order of their execution, the deferred statements of the tables, of their descendants, to which DDL recurses,
-- and of the tables that a deferred foreign key connects to them.
CREATE OR REPLACE FUNCTION lagproof.list_deferred_statements(table_oids oid[])
RETURNS SETOF bigint LANGUAGE sql AS $function$
    WITH RECURSIVE descendant (table_oid) AS (
        SELECT unnest(table_oids) UNION SELECT inhrelid FROM descendant JOIN pg_inherits ON inhparent = table_oid
    ), affected (table_oid) AS (
        SELECT coalesce(pg_partition_root(table_oid), table_oid)::oid FROM descendant
        UNION
        SELECT unnest(ARRAY[root_oid, referenced_root_oid]) FROM affected, lagproof.deferred_statement
        WHERE referenced_root_oid <> 0 AND table_oid IN (root_oid, referenced_root_oid))
    SELECT id FROM lagproof.deferred_statement WHERE root_oid IN (TABLE affected) ORDER BY stage, id
$function$;

-- Runs the statements of list_deferred_statements. An object that the incomplete data violates stays deferred, with those that need it.
CREATE OR REPLACE FUNCTION lagproof.create_deferred_objects(table_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    statement_ids bigint[] := ARRAY(SELECT lagproof.list_deferred_statements(table_oids));
    statement_id bigint;
BEGIN
    IF statement_ids = '{}' THEN
        RETURN;
    END IF;
    PERFORM lagproof.reconcile_pins(pins_all => true);
    FOREACH statement_id IN ARRAY statement_ids LOOP
        BEGIN
            PERFORM lagproof.run_deferred_statement(statement_id);
        EXCEPTION WHEN integrity_constraint_violation OR undefined_object OR undefined_table OR invalid_foreign_key THEN
            NULL;
        END;
    END LOOP;
    PERFORM lagproof.reconcile_pins(pins_all => false);
END $function$;
