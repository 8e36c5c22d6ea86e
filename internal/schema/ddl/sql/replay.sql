-- Runs captured statements on a replica.

-- Creates a role without attributes unless it exists. Role synchronization sets the attributes.
CREATE OR REPLACE FUNCTION lagproof.create_missing_role(new_role_name name)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    -- A restored primary replays with the role names of its backup, which limits the renames that it can repeat.
    UPDATE lagproof.restored_access SET replayed_role_names = array_append(replayed_role_names, new_role_name)
    WHERE new_role_name <> ALL (replayed_role_names) AND EXISTS (SELECT FROM lagproof.fence WHERE mode = 'held');
    IF EXISTS (SELECT FROM pg_roles WHERE rolname = new_role_name) THEN
        RETURN;
    END IF;
    EXECUTE format('CREATE ROLE %I', new_role_name);
    IF NOT pg_has_role(new_role_name, 'USAGE') THEN
        EXECUTE format('GRANT %I TO CURRENT_USER', new_role_name);
    END IF;
    INSERT INTO lagproof.role_origin VALUES (new_role_name, true) ON CONFLICT (role_name) DO UPDATE SET is_copied = true;
EXCEPTION WHEN unique_violation OR duplicate_object THEN
    NULL; -- Role synchronization and replay created it at the same time.
END $function$;

-- Returns the statements that give a captured statement's role, and then take back, the server-wide
-- privileges that it had on the primary. Roles are synchronized outside the log, so this copy's can
-- be older or newer than the statement.
CREATE OR REPLACE FUNCTION lagproof.list_temporary_grants(payload jsonb)
RETURNS TABLE (grant_statement text, revoke_statement text) LANGUAGE sql AS $function$
    SELECT format(grant_format, rolname, object_name), format(revoke_format, rolname, object_name)
    FROM pg_roles AS author, LATERAL (
        SELECT 'ALTER ROLE %I SUPERUSER', 'ALTER ROLE %I NOSUPERUSER', NULL
        WHERE (payload -> 'is_superuser')::boolean AND NOT rolsuper AND current_setting('is_superuser')::boolean
        UNION ALL
        SELECT 'GRANT CREATE ON DATABASE %2$I TO %1$I', 'REVOKE CREATE ON DATABASE %2$I FROM %1$I', current_database()
        WHERE (payload -> 'can_create_schemas')::boolean AND NOT has_database_privilege(author.oid, current_database(), 'CREATE')
        UNION ALL
        SELECT 'GRANT %2$I TO %1$I', 'REVOKE %2$I FROM %1$I', granted.rolname FROM pg_roles AS granted
        WHERE granted.rolname <> 'pg_database_owner' AND NOT pg_has_role(author.oid, granted.oid, 'MEMBER') AND CASE
            WHEN NOT (payload -> 'is_superuser')::boolean THEN payload -> 'group_names' ? granted.rolname
            -- Where no superuser is available, the privileges of the database's owners replace those of one.
            WHEN (payload -> 'is_superuser')::boolean AND NOT current_setting('is_superuser')::boolean
            THEN NOT granted.rolsuper AND NOT pg_has_role(granted.oid, author.oid, 'MEMBER') AND granted.oid IN (
                SELECT refobjid FROM pg_shdepend, pg_database WHERE datname = current_database() AND deptype = 'o' AND oid IN (dbid, objid)) END
        UNION ALL
        -- Membership of pg_database_owner cannot be granted.
        SELECT 'GRANT CREATE ON SCHEMA public TO %I', 'REVOKE CREATE ON SCHEMA public FROM %I', NULL FROM pg_namespace
        WHERE nspname = 'public' AND nspowner = 'pg_database_owner'::regrole AND payload -> 'group_names' ? 'pg_database_owner'
          AND NOT has_schema_privilege(author.oid, pg_namespace.oid, 'CREATE')
        UNION ALL
        -- The role must be able to own execute_as_author.
        SELECT 'GRANT CREATE ON SCHEMA lagproof TO %I', 'REVOKE CREATE ON SCHEMA lagproof FROM %I', NULL
        WHERE NOT current_setting('is_superuser')::boolean AND NOT has_schema_privilege(author.oid, 'lagproof', 'CREATE')
    ) AS privilege (grant_format, revoke_format, object_name)
    WHERE rolname = payload ->> 'role'
$function$;

-- execute_as_role gives this function to a role for one statement. A new function each time would slow the session down,
-- because it never frees the cached plans of a dropped function, and visits them at each catalog change.
CREATE OR REPLACE FUNCTION lagproof.execute_as_author(statement text, settings jsonb, own_settings jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM pg_catalog.set_config(key, value, true) FROM pg_catalog.jsonb_each_text(settings);
    EXECUTE statement;
    PERFORM pg_catalog.set_config(key, value, false) FROM pg_catalog.jsonb_each_text(own_settings);
END $function$;
REVOKE ALL ON FUNCTION lagproof.execute_as_author FROM PUBLIC;

-- Runs a statement as the role that sent it. Unlike SET ROLE, a SECURITY DEFINER function keeps
-- code that the statement calls from returning to the privileges of lagproof's session. The rows that such code wrote on the
-- primary arrive through the log, so the fence refuses its writes here. An extension's script is the exception; see resend.sql.
CREATE OR REPLACE FUNCTION lagproof.execute_without_subtransaction(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    own_settings jsonb := (SELECT jsonb_object_agg(name, current_setting(name, true)) FROM jsonb_object_keys(payload -> 'settings') AS name);
    invoker_definition text := pg_get_functiondef(to_regproc('lagproof.execute_as_author'));
    agent_setting text := current_setting('lagproof.agent', true);
    bypass_setting text := current_setting('lagproof.bypass_fence', true);
    grant_script text;
    revoke_script text;
BEGIN
    SELECT string_agg(grant_statement, ';'), string_agg(revoke_statement, ';') INTO grant_script, revoke_script
    FROM lagproof.list_temporary_grants(payload);
    PERFORM lagproof.revoke_execution(to_regproc('lagproof.execute_as_author')::oid);
    ALTER FUNCTION lagproof.execute_as_author SECURITY DEFINER;
    EXECUTE format('%s; ALTER FUNCTION lagproof.execute_as_author OWNER TO %I', grant_script, payload ->> 'role');
    PERFORM set_config('lagproof.expected_drops', lagproof.get_expected_drops(payload), true);
    PERFORM set_config('lagproof.agent', 'replay', true), set_config('lagproof.bypass_fence', 'off', true)
    WHERE payload ->> 'tag' NOT IN ('CREATE EXTENSION', 'ALTER EXTENSION');
    EXECUTE 'SELECT lagproof.execute_as_author($1, $2, $3)' USING payload ->> 'statement', payload -> 'settings', own_settings;
    PERFORM set_config('lagproof.agent', agent_setting, true), set_config('lagproof.bypass_fence', bypass_setting, true),
        set_config('lagproof.expected_drops', '', true);
    PERFORM lagproof.discard_deferred_code();
    -- The definition also replaces a function that DROP OWNED has removed.
    EXECUTE format('%s; ALTER FUNCTION lagproof.execute_as_author OWNER TO %s; %s', invoker_definition,
        (SELECT proowner::regrole FROM pg_proc WHERE oid = 'lagproof.execute_as_role'::regproc), revoke_script);
END $function$;

-- Is execute_without_subtransaction for a statement that can call user code.
CREATE OR REPLACE FUNCTION lagproof.execute_as_role(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.execute_without_subtransaction(payload);
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
    PERFORM lagproof.deallocate_foreign_statements();
    RAISE;
END $function$;

-- Waits up to 30 seconds for the end of every snapshot that is older than the caller's, also on a standby.
CREATE OR REPLACE FUNCTION lagproof.wait_for_older_snapshots()
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    own_age integer := age(xid(pg_snapshot_xmin(pg_current_snapshot())));
    deadline timestamptz := clock_timestamp() + '30 seconds';
BEGIN
    WHILE clock_timestamp() < deadline AND own_age < ANY (
        SELECT age(backend_xmin) FROM pg_stat_activity
        WHERE pid <> pg_backend_pid() AND coalesce(datname = current_database(), true)
        UNION ALL
        SELECT age(xmin) FROM pg_replication_slots
    ) LOOP
        PERFORM pg_sleep(0.05), pg_stat_clear_snapshot();
    END LOOP;
END $function$;

-- Returns the name after ATTACH PARTITION in a captured ALTER TABLE, as it is written, or NULL.
CREATE OR REPLACE FUNCTION lagproof.find_attached_partition(payload jsonb)
RETURNS text LANGUAGE sql STABLE AS $function$
    WITH token AS (
        SELECT *, lag(keyword) OVER (ORDER BY token_index) AS previous
        FROM lagproof.list_tokens(payload ->> 'statement', (payload #>> '{settings,standard_conforming_strings}')::boolean)
    ), clause AS (SELECT max(token_index) AS start_index FROM token WHERE (previous, keyword) = ('ATTACH', 'PARTITION'))
    SELECT string_agg(quote_ident(identifier), '.' ORDER BY token_index) FROM token, clause
    WHERE payload ->> 'tag' = 'ALTER TABLE' AND token_index > start_index AND (token_index = start_index + 1 OR previous = '.' AND depth = 0)
$function$;

-- It runs as a statement's author and under its search_path; every name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.drop_identities(relation regclass)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    column_name pg_catalog.name;
BEGIN
    FOR column_name IN
        SELECT attname FROM pg_catalog.pg_attribute
        WHERE attrelid OPERATOR(pg_catalog.=) relation::pg_catalog.oid AND attidentity OPERATOR(pg_catalog.<>) '' AND NOT attisdropped
    LOOP
        EXECUTE pg_catalog.format('ALTER TABLE %s ALTER %I DROP IDENTITY', relation, column_name);
    END LOOP;
END $function$;

-- Runs a captured statement, and runs it again in another form after an error that only a replica can have.
CREATE OR REPLACE FUNCTION lagproof.execute_with_fallbacks(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    restricts_search_path boolean := current_setting('server_version_num')::integer >= 170000;
    -- From version 17 on, a partition has no identity column of its own.
    shares_identities boolean := current_setting('server_version_num')::integer >= 170000;
    error_hint text;
    lacks_superuser boolean := (payload -> 'is_superuser')::boolean AND NOT current_setting('is_superuser')::boolean;
BEGIN
    PERFORM lagproof.execute_as_role(payload);
    PERFORM lagproof.reconcile_pins(pins_all => false) WHERE restricts_search_path AND payload ->> 'tag' IN ('CREATE FUNCTION', 'CREATE INDEX', 'CREATE STATISTICS');
EXCEPTION
    WHEN undefined_function OR undefined_object OR undefined_table THEN
        IF NOT restricts_search_path THEN
            RAISE;
        END IF;
        PERFORM lagproof.reconcile_pins(pins_all => true);
        PERFORM lagproof.execute_as_role(payload);
        PERFORM lagproof.reconcile_pins(pins_all => false);
    WHEN insufficient_privilege THEN
        IF payload -> 'is_superuser' = 'false' AND lagproof.add_former_roles(payload) IS NOT NULL THEN
            PERFORM lagproof.execute_with_fallbacks(lagproof.add_former_roles(payload));
            RETURN;
        ELSIF lacks_superuser IS NOT TRUE THEN
            RAISE;
        ELSIF payload ->> 'role' = current_user THEN
            RAISE insufficient_privilege USING MESSAGE = format('a superuser ran it on the primary, but role %I is not one here: %s', current_user, SQLERRM);
        END IF;
        -- The comparison before a cutover names any object that gets another owner in this way.
        PERFORM lagproof.execute_with_fallbacks(payload || jsonb_build_object('role', current_user));
        PERFORM set_config('lagproof.own_role_token', payload ->> 'token', true);
    WHEN object_not_in_prerequisite_state THEN
        IF payload ->> 'tag' = 'ALTER TABLE' AND payload ->> 'statement' ~* '\mDETACH\s+PARTITION\M' THEN
            -- The partition is pending detach on this copy too.
            PERFORM lagproof.execute_as_role(payload || jsonb_build_object('statement', payload ->> 'statement' || ' FINALIZE'));
        ELSIF shares_identities AND lagproof.find_attached_partition(payload) IS NOT NULL THEN
            -- The comparison before a cutover names the sequence that this copy then lacks.
            PERFORM lagproof.execute_as_role(payload || jsonb_build_object('statement',
                format('SELECT lagproof.drop_identities(%L); %s', lagproof.find_attached_partition(payload), payload ->> 'statement')));
        ELSE
            PERFORM lagproof.require_mentioned_indexes(payload ->> 'statement');
            RAISE;
        END IF;
    WHEN invalid_foreign_key OR feature_not_supported THEN
        PERFORM lagproof.require_mentioned_indexes(payload ->> 'statement');
        RAISE;
    WHEN invalid_table_definition THEN
        -- An older primary drops a partition's own identity, which this copy never had. The error for ONLY on a
        -- partitioned table has a hint, and that for a partition has none.
        GET STACKED DIAGNOSTICS error_hint = PG_EXCEPTION_HINT;
        IF NOT shares_identities OR error_hint <> '' OR payload ->> 'statement' !~* '^\s*ALTER\s+TABLE\s[^,]*\sDROP\s+IDENTITY(\s+IF\s+EXISTS)?[\s;]*$' THEN
            RAISE;
        END IF;
    WHEN data_exception OR raise_exception THEN
        IF payload ->> 'tag' NOT IN ('CREATE INDEX', 'ALTER INDEX') THEN
            RAISE;
        END IF;
        -- Unlike the primary's concurrent build, this one evaluates the deleted rows that a snapshot can still see.
        PERFORM lagproof.wait_for_older_snapshots();
        PERFORM lagproof.execute_as_role(payload);
    WHEN read_only_sql_transaction THEN
        IF payload -> 'resent_tables' = '[]' THEN
            RAISE read_only_sql_transaction USING MESSAGE = 'it calls a function that writes a table, whose rows must come from the primary';
        END IF;
        -- A default or a USING expression has written a table. Without rows, it is not evaluated.
        PERFORM lagproof.execute_without_resent_rows(payload);
    WHEN integrity_constraint_violation THEN
        IF payload ->> 'tag' !~ ' EXTENSION$' THEN
            RAISE;
        END IF;
        -- The script's rows can conflict with stored ones, because this copy's sequences are not advanced.
        PERFORM lagproof.clear_resent_tables(payload, includes_referenced => true);
        PERFORM lagproof.execute_as_role(payload);
END $function$;

-- Empties the resent tables and runs the statement. A change of a key's type would validate the foreign keys of other tables before
-- the rows arrive, so those are NOT VALID meanwhile. The primary has validated them, and no other session sees that state.
CREATE OR REPLACE FUNCTION lagproof.execute_without_resent_rows(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    resent_oids oid[] := ARRAY(SELECT to_regclass(jsonb_array_elements_text(payload -> 'resent_tables')));
    suspended_keys jsonb;
BEGIN
    PERFORM lagproof.clear_resent_tables(payload, includes_referenced => true);
    IF has_table_privilege('pg_constraint', 'UPDATE') THEN
        WITH suspended AS (
            UPDATE pg_constraint SET convalidated = false
            WHERE confrelid = ANY (resent_oids) AND conrelid <> ALL (resent_oids) AND convalidated AND conparentid = 0
              AND conrelid IN (SELECT oid FROM pg_class WHERE relkind = 'r')
            RETURNING conrelid, conname)
        SELECT jsonb_agg(suspended) INTO suspended_keys FROM suspended;
    END IF;
    PERFORM lagproof.execute_with_fallbacks(payload || '{"resent_tables": []}');
    IF suspended_keys IS NOT NULL THEN
        -- A rebuilt constraint has another OID.
        UPDATE pg_constraint SET convalidated = true
        WHERE (conrelid, conname) IN (SELECT * FROM jsonb_to_recordset(suspended_keys) AS suspended (conrelid oid, conname name));
    END IF;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.clear_resent_tables(payload jsonb, includes_referenced boolean)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.clear_table(relation) FROM jsonb_array_elements_text(payload -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
    WHERE pg_relation_size(relation) > 0 AND (includes_referenced OR NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid = relation));
END $function$;

CREATE OR REPLACE FUNCTION lagproof.execute_captured_statement(payload jsonb)
RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 SET check_function_bodies = off AS $function$
DECLARE
    -- The values of the names that ADD COLUMN would add. The payload also has those of older columns, under their latest names.
    value_texts jsonb := (
        SELECT jsonb_object_agg(column_name, value_text)
        FROM jsonb_to_recordset(payload -> 'missing_values') AS missing (table_name text, column_name name, value_text text)
        WHERE to_regclass(table_name) IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(table_name) AND attname = column_name)
          -- The SET DEFAULT of substitute_defaults would replace the default of a child's column that is only merged.
          AND column_name NOT IN (
            SELECT attname FROM jsonb_to_recordset(payload -> 'missing_values') AS parent (table_name text, column_name name)
            JOIN pg_inherits ON inhparent = to_regclass(parent.table_name) JOIN pg_attribute ON attrelid = inhrelid AND attname = parent.column_name
            WHERE attinhcount = 0));
    -- By table OID. Only a column with a higher number is one that this statement has added.
    previous_column_counts jsonb := (
        SELECT jsonb_object_agg(oid, relnatts)
        FROM jsonb_to_recordset(payload -> 'missing_values') AS missing (table_name text) JOIN pg_class ON oid = to_regclass(table_name));
    has_pending_index boolean := EXISTS (SELECT FROM lagproof.pending_index);
    unguarded_object_count bigint;
    missing_check record;
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    IF payload ->> 'tag' = 'CHANGE SELECTION' THEN
        PERFORM lagproof.apply_selection(payload);
        PERFORM lagproof.emit_marker(payload ->> 'token', 'ddl', '');
        RETURN;
    END IF;
    PERFORM lagproof.require_attached_indexes(lagproof.find_attached_partition(payload)) WHERE has_pending_index;
    -- An earlier release has added this key to a failed statement whose resent rows are not in the log.
    PERFORM lagproof.quarantine_table_rows(jsonb_array_elements_text(payload -> 'resent_tables')::regclass) WHERE payload ? 'keeps_rows';
    PERFORM lagproof.create_missing_role(role_name) FROM jsonb_array_elements_text(payload -> 'role_names') AS role_name;
    -- The primary resends these rows, and a rewrite of them can fail here, as when it reads a temporary table.
    -- A referenced table keeps its rows for now, because the statement can validate the foreign key.
    -- An extension's script can read its tables to decide what to create.
    PERFORM lagproof.clear_resent_tables(payload, includes_referenced => false) WHERE payload ->> 'tag' !~ ' EXTENSION$';
    PERFORM lagproof.unpublish_table(to_regclass(name)) FROM jsonb_array_elements_text(
        CASE WHEN payload ->> 'tag' = 'ALTER TABLE' AND lagproof.find_unlogged_name(payload ->> 'statement') IS NOT NULL THEN payload -> 'objects' END) AS name;
    IF value_texts IS NOT NULL AND payload ->> 'tag' = 'ALTER TABLE' THEN
        payload := payload || jsonb_build_object('statement', lagproof.substitute_defaults(
            payload ->> 'statement', (payload #>> '{settings,standard_conforming_strings}')::boolean, value_texts));
    END IF;
    PERFORM lagproof.repeat_reassignments(payload) WHERE jsonb_typeof(payload -> 'owners') = 'object';
    unguarded_object_count := lagproof.count_unguarded_objects() WHERE payload ->> 'tag' = 'DROP OWNED';
    PERFORM lagproof.drop_expected_extensions(payload) WHERE payload ->> 'tag' = 'DROP OWNED';
    payload := lagproof.adapt_to_missing_objects(payload);
    -- PostgreSQL 13 cannot replace a trigger, and the table has this one already.
    IF current_setting('server_version_num')::integer < 140000 AND payload ->> 'statement' ~ '^CREATE OR REPLACE TRIGGER "?lagproof_' THEN
        payload := payload || '{"statement": ""}';
    END IF;
    PERFORM lagproof.adopt_validation(payload) WHERE payload ->> 'tag' = 'ALTER TABLE' AND payload ->> 'statement' ~* '\mVALIDATE\M';
    PERFORM lagproof.execute_with_sequences('SELECT lagproof.execute_with_fallbacks($1)', lagproof.adopt_index_builds(payload));
    IF unguarded_object_count IS NOT NULL AND lagproof.count_unguarded_objects() < unguarded_object_count THEN
        RAISE dependent_objects_still_exist USING MESSAGE = 'it drops objects, which this copy cannot compare with the primary''s without an event trigger';
    END IF;
    PERFORM lagproof.exclude_readers(payload ->> 'tag') WHERE payload -> 'is_superuser' = 'false';
    EXECUTE coalesce(payload ->> 'final_statement', '');
    PERFORM lagproof.adopt_names(nullif(payload -> 'named_objects', 'null'));
    PERFORM lagproof.drop_surplus_indexes(payload)
    WHERE has_pending_index AND payload ->> 'tag' = 'CREATE TABLE' AND payload ->> 'statement' ~* '\mLIKE\M';
    FOR missing_check IN
        SELECT * FROM jsonb_to_recordset(payload -> 'checks') AS checks (table_name regclass, constraint_name name, definition text)
        WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_name AND conname = constraint_name)
    LOOP
        EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I %s', missing_check.table_name, missing_check.constraint_name, missing_check.definition);
    END LOOP;
    DELETE FROM lagproof.stale_view USING pg_class
    WHERE payload ->> 'tag' = 'REFRESH MATERIALIZED VIEW' AND oid = view_oid AND NOT relispopulated
      AND payload -> 'objects' ? oid::regclass::text;
    PERFORM lagproof.record_released_identity(payload ->> 'statement');
    PERFORM lagproof.reconcile_altered_tables(payload ->> 'tag');
    -- The statement can have changed the signature of a pinned function.
    PERFORM lagproof.relink_objects() WHERE starts_with(payload ->> 'tag', 'ALTER ') AND EXISTS (SELECT FROM lagproof.pinned_function);
    -- Shows this copy's hasher where in its own WAL the schema changed.
    PERFORM lagproof.emit_marker(payload ->> 'token', 'ddl', '');
    PERFORM lagproof.clear_resent_tables(payload, includes_referenced => true);
    -- substitute_defaults cannot reach the default of a domain, or one in an extension's script.
    PERFORM lagproof.write_rows((missing ->> 'table_name')::regclass,
        format('UPDATE ONLY %s SET %I = %L', (missing ->> 'table_name')::regclass, missing ->> 'column_name', missing ->> 'value_text'))
    FROM (
        SELECT missing FROM jsonb_array_elements(payload -> 'missing_values') AS missing
        JOIN pg_attribute ON attrelid = to_regclass(missing ->> 'table_name') AND attname = (missing ->> 'column_name')::name
        WHERE attnum > (previous_column_counts -> attrelid::text)::integer
        EXCEPT SELECT to_jsonb(own) FROM lagproof.list_missing_values() AS own WHERE previous_column_counts IS NOT NULL
    ) AS differing (missing);
END $function$;

-- Forgets the failed creation of a constraint or index that statement drops with IF EXISTS, so that
-- the retry after the initial copy does not create it.
CREATE OR REPLACE FUNCTION lagproof.forget_dropped_failures(statement text)
RETURNS void LANGUAGE sql AS $function$
    DELETE FROM lagproof.ddl_failure
    USING regexp_matches(statement, '\mDROP\s+(CONSTRAINT|INDEX)\s+IF\s+EXISTS\s+(?:\S+\.)?"?(\w+)', 'gi') AS dropped (words)
    WHERE payload ->> 'statement' ~* format('\m%s\s+(IF\s+NOT\s+EXISTS\s+)?"?%s\M', words[1], words[2])
$function$;

-- Replays a captured statement unless this copy already includes it. A transient error is raised.
-- Any other is recorded in ddl_failure, so that one statement does not stop the stream.
CREATE OR REPLACE FUNCTION lagproof.replay_ddl(captured jsonb)
RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $function$
DECLARE
    is_copy_incomplete boolean := EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading);
    -- From version 17 on, a transaction can use the labels that it adds to its own enum, unless either statement ran in a
    -- subtransaction. The one below is then only a trial.
    needs_top_level boolean := current_setting('server_version_num')::integer >= 170000
        AND CASE WHEN captured ->> 'tag' IN ('CREATE TYPE', 'ALTER TYPE')
            THEN (lagproof.read_statement(convert_to(captured ->> 'statement', getdatabaseencoding()), 0,
                (captured #>> '{settings,standard_conforming_strings}')::boolean)).keywords ~ ' (AS ENUM \(|ADD VALUE) ' ELSE false END;
    has_passed_trial boolean := false;
    error_location text;
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    IF coalesce(captured ->> 'version', '') NOT IN ('1', '2') THEN
        RAISE 'DDL marker has format version %; this release reads versions 1 and 2', captured ->> 'version';
    END IF;
    INSERT INTO lagproof.ddl_history (token, payload) VALUES ((captured ->> 'token')::uuid, captured) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    IF is_copy_incomplete AND captured ->> 'tag' = 'REFRESH MATERIALIZED VIEW' THEN
        -- A view that is not yet populated cannot be refreshed concurrently.
        captured := captured || jsonb_build_object('statement', regexp_replace(captured ->> 'statement', '(VIEW)\s+CONCURRENTLY\M', '\1', 'i'));
    END IF;
    BEGIN
        IF is_copy_incomplete THEN
            PERFORM lagproof.execute_on_partial_copy(captured);
        ELSE
            PERFORM lagproof.execute_captured_statement(captured);
        END IF;
        has_passed_trial := needs_top_level;
        IF has_passed_trial THEN
            -- The top-level run needs the role with which execute_with_fallbacks has succeeded.
            IF (captured -> 'is_superuser')::boolean AND current_setting('lagproof.own_role_token', true) = captured ->> 'token' THEN
                captured := captured || jsonb_build_object('role', current_user);
            END IF;
            RAISE 'roll back the block';
        END IF;
    EXCEPTION
        WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
            RAISE;
        WHEN OTHERS THEN
            -- Role synchronization has changed the same catalog row.
            IF SQLSTATE = 'XX000' AND starts_with(SQLERRM, 'tuple concurrently ') THEN
                RAISE;
            END IF;
            GET STACKED DIAGNOSTICS error_location = PG_EXCEPTION_CONTEXT;
            IF (CASE WHEN SQLSTATE ~ '^(22|23|P0)' AND NOT has_passed_trial THEN lagproof.clear_unlogged_tables() END) THEN
                DELETE FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid;
                PERFORM lagproof.replay_ddl(captured);
                RETURN;
            END IF;
            -- Any other message can quote a row value.
            INSERT INTO lagproof.ddl_failure (error, payload) SELECT format('%s (SQLSTATE %s)', CASE
                WHEN SQLSTATE ~ '{{safe_sqlstate_pattern}}' AND split_part(error_location, E'\n', 1) !~ '^(?!.* lagproof\.).*\mRAISE\M' THEN SQLERRM
                ELSE 'a value was rejected; lagproof.retry_failed_ddl() shows the message' END, SQLSTATE), captured
            WHERE NOT has_passed_trial;
    END;
    IF has_passed_trial THEN
        PERFORM lagproof.create_missing_role(role_name) FROM jsonb_array_elements_text(captured -> 'role_names') AS role_name;
        PERFORM lagproof.execute_without_subtransaction(captured);
        PERFORM lagproof.emit_marker(captured ->> 'token', 'ddl', '');
    END IF;
END $function$;

-- Runs the failed statements again, in order, and returns how many still fail.
CREATE OR REPLACE FUNCTION lagproof.retry_failed_ddl()
RETURNS bigint LANGUAGE plpgsql AS $function$
DECLARE
    failure record;
BEGIN
    -- These settings let lagproof's role or any superuser pass the fence.
    PERFORM set_config('lagproof.agent', 'on', true), set_config('lagproof.bypass_fence', 'on', true), lagproof.add_suppression_depth(1);
    FOR failure IN
        SELECT * FROM lagproof.ddl_failure
        WHERE NOT EXISTS (SELECT FROM lagproof.discarded_ddl WHERE token = (payload ->> 'token')::uuid) ORDER BY id FOR UPDATE
    LOOP
        BEGIN
            PERFORM lagproof.execute_captured_statement(failure.payload);
            DELETE FROM lagproof.ddl_failure WHERE id = failure.id;
        EXCEPTION WHEN OTHERS THEN
            RAISE NOTICE 'row % of lagproof.ddl_failure still fails: %', failure.id, SQLERRM;
        END;
    END LOOP;
    PERFORM lagproof.add_suppression_depth(-1);
    RETURN count(*) FROM lagproof.ddl_failure;
END $function$;
