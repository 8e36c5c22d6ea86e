-- No trigger fires for nextval or setval, and privileges do not bind a superuser. A stopped sequence is instead
-- exhausted. RESTART makes the change transactional, and discards the values that other sessions have cached.
-- A narrowed sequence also has a range of only its last two values, so it refuses setval too, and does not cycle.

-- list_sequences_to_stop returns the sequences that stop_sequences would change. An excluded table is writable on a
-- replica, so only narrows_all includes the sequences that it owns.
CREATE OR REPLACE FUNCTION lagproof.list_sequences_to_stop(narrows_all boolean)
RETURNS SETOF pg_sequence LANGUAGE sql STABLE AS $$
    SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE {{user_schema}} AND NOT EXISTS (SELECT FROM lagproof.stopped_sequence WHERE relation = seqrelid AND (is_narrowed OR NOT narrows_all))
        AND (narrows_all OR seqrelid <> ALL (ARRAY(
            SELECT objid FROM lagproof.excluded_table, parse_ident(qualified_name) AS parts, pg_depend
            WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = (
                SELECT owner.oid FROM pg_class AS owner JOIN pg_namespace AS schema ON schema.oid = owner.relnamespace
                WHERE schema.nspname = parts[1]::name AND owner.relname = parts[2]::name))))
$$;

-- stop_sequences stops each sequence of the application that is still running. It waits for the transactions that have used one.
-- Unless relation_oids is NULL, it ignores every other sequence. Without narrows_all, it narrows only a CYCLE sequence.
CREATE OR REPLACE FUNCTION lagproof.stop_sequences(relation_oids oid[] DEFAULT NULL, narrows_all boolean DEFAULT true)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    running record;
BEGIN
    FOR running IN
        SELECT seqrelid::regclass AS relation, seqstart, seqmin, seqmax, seqcycle, narrows_all OR seqcycle AS is_narrowed,
            CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS final_value,
            CASE WHEN seqincrement > 0 THEN format('MINVALUE %s', seqmax - 1) ELSE format('MAXVALUE %s', seqmin + 1) END AS bound_clause
        FROM lagproof.list_sequences_to_stop(narrows_all) WHERE relation_oids IS NULL OR seqrelid = ANY (relation_oids)
        ORDER BY seqrelid
    LOOP
        -- This statement only takes the lock, which LOCK TABLE refuses for a sequence.
        EXECUTE format('ALTER SEQUENCE %s START %s', running.relation, running.seqstart);
        EXECUTE format('INSERT INTO lagproof.stopped_sequence SELECT $1, $2, $3, $4, $5, last_value, is_called, $6 FROM %s '
            'ON CONFLICT (relation) DO UPDATE SET start_value = $2, min_value = $3, max_value = $4, cycles = $5, is_narrowed = $6', running.relation)
        USING running.relation, running.seqstart, running.seqmin, running.seqmax, running.seqcycle, running.is_narrowed;
        IF running.is_narrowed THEN
            EXECUTE format('ALTER SEQUENCE %s %s START %s RESTART NO CYCLE', running.relation, running.bound_clause, running.final_value);
        ELSE
            EXECUTE format('ALTER SEQUENCE %s RESTART %s', running.relation, running.final_value);
            -- A dump of another replica brings the final value, which a promotion must not take for the primary's.
            UPDATE lagproof.stopped_sequence SET last_value = start_value, is_called = false
            WHERE relation = running.relation AND last_value = running.final_value;
        END IF;
        PERFORM setval(running.relation, running.final_value);
    END LOOP;
EXCEPTION WHEN lock_not_available THEN
    RAISE lock_not_available USING MESSAGE = format('an open transaction has used sequence %s', running.relation);
END $$;

-- lock_replica_fence returns whether this copy is a replica whose sequences must be stopped.
CREATE OR REPLACE FUNCTION lagproof.lock_replica_fence(max_attempt bigint)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM lagproof.fence WHERE mode = 'replica' AND attempt <= max_attempt FOR UPDATE;
    -- An uninstallation drops the publications, and then locks the fence to resume the sequences.
    RETURN FOUND AND EXISTS (SELECT FROM pg_publication WHERE pubname = 'lagproof');
END $$;

-- stop_replica_sequences stops few enough sequences for any lock table, and returns whether it has stopped one.
CREATE OR REPLACE FUNCTION lagproof.stop_replica_sequences(max_attempt bigint, narrows_all boolean)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relation_oids oid[] := ARRAY(SELECT seqrelid FROM lagproof.list_sequences_to_stop(narrows_all) LIMIT 200);
BEGIN
    IF relation_oids = '{}' OR NOT lagproof.lock_replica_fence(max_attempt) THEN
        RETURN false;
    END IF;
    -- A replayed statement shares this lock, so that no sequence is stopped while it runs.
    PERFORM pg_advisory_xact_lock('pg_class'::regclass::integer, 'lagproof.stopped_sequence'::regclass::integer);
    PERFORM lagproof.stop_sequences(relation_oids, narrows_all);
    RETURN true;
END $$;

-- restop_changed_sequences stops a stopped sequence again if a direct setval or ALTER SEQUENCE has changed it. It reads
-- one batch with OIDs above previous_oid, and returns the last of them, or NULL at the end.
CREATE OR REPLACE FUNCTION lagproof.restop_changed_sequences(max_attempt bigint, narrows_all boolean, previous_oid oid)
RETURNS oid LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    batch_oids oid[] := ARRAY(SELECT relation FROM lagproof.stopped_sequence WHERE relation > previous_oid ORDER BY 1 LIMIT 200);
    changed_oids oid[];
BEGIN
    IF batch_oids = '{}' OR NOT pg_try_advisory_xact_lock('pg_class'::regclass::integer, 'lagproof.stopped_sequence'::regclass::integer) THEN
        RETURN NULL;
    END IF;
    changed_oids := ARRAY(
        SELECT seqrelid FROM lagproof.stopped_sequence JOIN lagproof.sequence_definition ON seqrelid = relation
        WHERE relation = ANY (batch_oids) AND ((start_value, min_value, max_value, cycles) <> (seqstart, seqmin, seqmax, seqcycle)
            OR pg_sequence_last_value(seqrelid) IS DISTINCT FROM CASE WHEN seqincrement > 0 THEN max_value ELSE min_value END));
    IF changed_oids <> '{}' AND lagproof.lock_replica_fence(max_attempt) THEN
        PERFORM lagproof.resume_sequences(changed_oids);
        PERFORM lagproof.stop_sequences(changed_oids, narrows_all);
    END IF;
    RETURN batch_oids[cardinality(batch_oids)];
END $$;

-- exhaust_widened_sequences undoes a client's setval, whose value start_widened_sequences would keep. It takes the
-- same locks as that function, so a lock table that is too small aborts a cutover instead of failing its opening.
CREATE OR REPLACE FUNCTION lagproof.exhaust_widened_sequences()
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    -- This statement only takes the locks, so that the next one reads the definitions that a concurrent replay commits.
    SELECT count(pg_sequence_last_value(relation)) FROM lagproof.stopped_sequence JOIN pg_sequence ON seqrelid = relation;
    SELECT count(setval(relation, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END))
    FROM lagproof.stopped_sequence JOIN pg_sequence ON seqrelid = relation WHERE NOT is_narrowed
$$;

-- restore_definition leaves the sequence at its final value.
CREATE OR REPLACE FUNCTION lagproof.restore_definition(stopped lagproof.stopped_sequence)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER SEQUENCE %s MINVALUE %s MAXVALUE %s START %s %s', stopped.relation, stopped.min_value,
        stopped.max_value, stopped.start_value, CASE WHEN stopped.cycles THEN 'CYCLE' ELSE 'NO CYCLE' END);
    -- After a crash, an unlogged sequence has the value that it had at its latest ALTER SEQUENCE.
    IF (SELECT relpersistence = 'u' FROM pg_class WHERE oid = stopped.relation) THEN
        EXECUTE format('ALTER SEQUENCE %s RESTART', stopped.relation);
        PERFORM setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END) FROM pg_sequence WHERE seqrelid = stopped.relation;
    END IF;
END $$;

-- widen_sequences restores the definitions ahead of a cutover's pause. nextval still fails afterwards.
CREATE OR REPLACE FUNCTION lagproof.widen_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped lagproof.stopped_sequence;
BEGIN
    FOR stopped IN
        UPDATE lagproof.stopped_sequence SET is_narrowed = false, start_value = seqstart, min_value = seqmin, max_value = seqmax
        FROM lagproof.sequence_definition
        WHERE seqrelid = relation AND NOT cycles AND (is_narrowed OR (start_value, min_value, max_value) <> (seqstart, seqmin, seqmax))
        RETURNING stopped_sequence.*
    LOOP
        PERFORM lagproof.restore_definition(stopped);
    END LOOP;
    PERFORM lagproof.restore_definition(unlogged)
    FROM lagproof.stopped_sequence AS unlogged JOIN pg_class ON pg_class.oid = relation WHERE relpersistence = 'u' AND NOT cycles;
    -- An exhausted CYCLE sequence would wrap around, so the opening restores it. This statement only takes its lock, so
    -- that a transaction which would delay the opening aborts the attempt instead.
    FOR stopped IN SELECT * FROM lagproof.stopped_sequence WHERE cycles AND relation IN (SELECT seqrelid FROM pg_sequence) LOOP
        EXECUTE format('ALTER SEQUENCE %s NO CYCLE', stopped.relation);
    END LOOP;
END $$;

-- start_widened_sequences resumes them when the fence opens. It needs no lock that a client's transaction can hold, and is
-- therefore not transactional. A repetition keeps the values that clients have taken since the interrupted call.
CREATE OR REPLACE FUNCTION lagproof.start_widened_sequences()
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH deleted AS (DELETE FROM lagproof.stopped_sequence WHERE NOT is_narrowed RETURNING *)
    SELECT count(CASE WHEN (CASE WHEN seqincrement > 0 THEN nullif(pg_sequence_last_value(seqrelid), max_value) >= last_value
        ELSE nullif(pg_sequence_last_value(seqrelid), min_value) <= last_value END) IS NOT TRUE THEN setval(seqrelid, last_value, is_called) END)
    FROM deleted JOIN pg_sequence ON seqrelid = relation
$$;

-- resume_sequences undoes stop_sequences.
CREATE OR REPLACE FUNCTION lagproof.resume_sequences(relation_oids oid[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped lagproof.stopped_sequence;
BEGIN
    FOR stopped IN
        WITH deleted AS (DELETE FROM lagproof.stopped_sequence WHERE relation_oids IS NULL OR relation = ANY (relation_oids) RETURNING *)
        SELECT relation, seqstart, seqmin, seqmax, seqcycle, least(greatest(last_value, seqmin), seqmax), is_called, is_narrowed
        FROM deleted JOIN lagproof.sequence_definition ON seqrelid = relation ORDER BY seqrelid
    LOOP
        -- The new storage that this assigns makes setval transactional.
        PERFORM lagproof.restore_definition(stopped);
        PERFORM setval(stopped.relation, stopped.last_value, stopped.is_called);
    END LOOP;
END $$;

-- list_sequence_columns returns the integer columns that each sequence feeds.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_columns()
RETURNS TABLE (sequence_oid oid, attrelid oid, attname name) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT sequence_oid, attrelid, attname FROM (
        SELECT objid, refobjid, refobjsubid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass
        UNION
        SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON pg_attrdef.oid = objid
        WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
    ) AS dependency (sequence_oid, table_oid, column_number)
    JOIN pg_sequence ON seqrelid = sequence_oid
    JOIN pg_attribute ON attrelid = table_oid AND attnum = column_number AND atttypid = ANY ('{int2,int4,int8}'::regtype[])
    JOIN pg_class ON pg_class.oid = table_oid AND relkind IN ('r', 'p') AND relpersistence <> 't'
$$;

-- list_sequence_defaults returns the type of each column whose default uses a sequence.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_defaults()
RETURNS TABLE (sequence_oid oid, atttypid oid, typoutput regproc, modifier integer) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT seqrelid, atttypid, typoutput, nullif(greatest(atttypmod, typtypmod), -1) - 4
    FROM pg_sequence JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
    JOIN pg_attrdef ON (classid, objid) = (pg_attrdef.tableoid, pg_attrdef.oid)
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_type ON pg_type.oid = atttypid
$$;

-- list_sequence_expressions returns each default that uses a sequence, with # in place of its nextval. It takes a name that is
-- bound at each call for that of every such sequence, because the callers' search paths are unknown.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_expressions()
RETURNS TABLE (sequence_oid oid, adrelid oid, adnum smallint, printed_expression text) LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
    WITH printed AS MATERIALIZED (
        -- A relation's OID would make pg_get_expr lock it. Only a generated column's expression needs one.
        SELECT pg_attrdef.oid, adrelid, adnum, pg_get_expr(CASE WHEN attgenerated = '' THEN adbin END, 0) AS expression
        FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        WHERE strpos(adbin::text, format(':funcid %s ', 'nextval'::regproc::oid)) > 0
    )
    SELECT seqrelid, adrelid, adnum, replace(expression, format('nextval(''%s''::regclass)', replace(seqrelid::regclass::text, '''', '''''')), '#')
    FROM pg_sequence JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
    JOIN printed ON (classid, objid) = ('pg_attrdef'::regclass, printed.oid)
    UNION ALL
    SELECT pg_class.oid, adrelid, adnum, replace(expression, call[1], '#')
    FROM printed, regexp_matches(expression, '(nextval[(][(]''(?:(\w+)[.])?(\w+)''::text[)]::regclass[)])', 'g') AS call, pg_class
    WHERE relkind = 'S' AND relname = lower(call[3])::name AND coalesce(relnamespace = to_regnamespace(call[2]), call[2] IS NULL)
$$;

-- list_sequence_bounds returns the largest values that a cast to an integer type around a sequence's value allows, and
-- the check constraints of a column or domain that stores the value unchanged.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_bounds()
RETURNS TABLE (sequence_oid oid, max_value bigint) LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
    WITH used AS MATERIALIZED (SELECT * FROM lagproof.list_sequence_expressions()), constrained AS MATERIALIZED (
        SELECT sequence_oid, pg_constraint.oid, CASE WHEN conrelid = 0 THEN 'VALUE' ELSE quote_ident(attname) END AS operand FROM (
            SELECT sequence_oid, adrelid, adnum FROM used WHERE printed_expression = '#'
            UNION SELECT objid, refobjid, refobjsubid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
            WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i') AS stored
        JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        JOIN pg_constraint ON contype = 'c' AND (conrelid = attrelid AND attnum = ANY (conkey) OR contypid = atttypid))
    SELECT sequence_oid, CASE cast_type[1] WHEN 'smallint' THEN 32767 ELSE 2147483647 END
    FROM used, regexp_matches(printed_expression, '(?<!\w)[(]#[)]::(smallint|integer)', 'g') AS cast_type
    UNION ALL
    SELECT sequence_oid, comparison[2]::bigint - (comparison[1] = '<')::integer
    FROM constrained, replace(pg_get_constraintdef(constrained.oid), '(' || operand || ' ', '(# ') AS definition,
        regexp_matches(definition, '[(]# (<=?) [('']?([0-9]{1,18})(?:[)'']::[a-z]+)?[)]', 'g') AS comparison
    WHERE definition !~ '\m(OR|CASE|IS|NOT(?! VALID))\M'
$$;

-- list_sequence_formats returns how many digits a default leaves to a sequence: the width of an lpad, rpad, left, right,
-- to_char or cast around the value, and that of its column or outermost cast without the constants, if it only concatenates those and the value.
-- It runs no such expression.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_formats()
RETURNS TABLE (sequence_oid oid, digit_count integer) LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
    SELECT sequence_oid, digit_count
    FROM lagproof.list_sequence_expressions()
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_type ON pg_type.oid = atttypid,
        -- Of a cast to a string or integer type, only the parentheses around its operand remain.
        regexp_replace(printed_expression, '::(text|bpchar|character varying|character|smallint|integer|bigint|numeric)\M([(][0-9]+[)])?', '', 'g') AS expression,
        regexp_replace(substring(expression, 'to_char[(]+#[)]*, ''((?:[^'']|'''')*)'''), '"(\\.|[^"\\])*"', '', 'g') AS number_format,
        unnest(ARRAY[
            substring(expression, '\m(?:lpad|rpad|left"|right")[(]+#[)]*, ([0-9]{1,2})[,)]')::integer,
            substring(expression, '"right"[(]+''0+''[)]* [|][|] [(]*#[)]+, ([0-9]{1,2})[)]')::integer,
            substring(printed_expression, '[(]#(?:[)]::[a-z ]+)*[)]::character(?: varying)?[(]([0-9]{1,2})[)]')::integer,
            -- The digits after a period, D or V are not those of the value's integer part.
            CASE WHEN number_format !~* 'EEEE' THEN length(regexp_replace(number_format, '[.DdVv].*|[^09]', '', 'g')) END,
            CASE WHEN regexp_replace(expression, '''[^'']*''|concat[(]|[()|, ]', '', 'g') = '#'
            THEN least(CASE WHEN typoutput IN ('varcharout'::regproc, 'bpcharout'::regproc) THEN nullif(greatest(atttypmod, typtypmod), -1) - 4 END,
                    substring(printed_expression, '[)]::character(?: varying)?[(]([0-9]{1,2})[)]$')::integer)
                - (SELECT sum(length(constant[1]))::integer FROM regexp_matches(expression, '''([^'']*)''', 'g') AS constant) END
        ]) AS digit_count
$$;

-- list_sequence_limits returns the largest value of each column that a sequence feeds and that is narrower than bigint.
CREATE OR REPLACE FUNCTION lagproof.list_sequence_limits()
RETURNS TABLE (sequence_oid oid, limits bigint[]) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT sequence_oid, array_agg(max_value) FROM (
        SELECT sequence_oid, CASE WHEN typoutput = 'int2out'::regproc THEN 32767 WHEN typoutput = 'int4out'::regproc THEN 2147483647
            WHEN digit_count BETWEEN 1 AND 18 THEN repeat('9', digit_count)::bigint END
        FROM (
            -- The modifier of numeric has the precision in its upper 16 bits, and the signed scale in its lower 11 bits.
            SELECT sequence_oid, typoutput, CASE WHEN typoutput = 'numeric_out'::regproc THEN (modifier >> 16) - (((modifier & 2047) # 1024) - 1024)
                WHEN typoutput IN ('varcharout'::regproc, 'bpcharout'::regproc) THEN modifier END
            FROM lagproof.list_sequence_defaults()
            UNION ALL SELECT sequence_oid, NULL, digit_count FROM lagproof.list_sequence_formats()
        ) AS width (sequence_oid, typoutput, digit_count)
        UNION ALL SELECT * FROM lagproof.list_sequence_bounds()
    ) AS capacity (sequence_oid, max_value)
    WHERE max_value > 0 GROUP BY sequence_oid
$$;

-- list_estimated_sequences returns the sequences whose latest value may be in no integer column.
CREATE OR REPLACE FUNCTION lagproof.list_estimated_sequences()
RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT seqrelid FROM pg_sequence EXCEPT SELECT sequence_oid FROM lagproof.list_sequence_columns()
    UNION SELECT sequence_oid FROM lagproof.list_sequence_defaults() WHERE atttypid <> ALL ('{int2,int4,int8}'::regtype[])
$$;

-- advance_sequences moves each sequence past the values of the integer columns that it feeds. The log holds no change of a sequence.
-- A stopped sequence stays stopped. Values in the last 1% of the range, such as 2147483647, are taken for the application's
-- constants if neither the sequence nor any other row is in the second half.
CREATE OR REPLACE FUNCTION lagproof.advance_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    usage record;
    used_value bigint;
    own_value bigint;
    ordinary_value bigint;
    select_furthest text;
BEGIN
    FOR usage IN
        SELECT seqrelid::regclass AS sequence_name, attrelid::regclass AS table_name, attname, seqincrement > 0 AS is_ascending, seqmin, seqmax, seqstart,
            (seqmin / 2.0 + seqmax / 2.0)::bigint AS middle_value, floor((seqmax::numeric - seqmin) / 100)::bigint AS reserved_count
        FROM lagproof.sequence_definition JOIN lagproof.list_sequence_columns() ON sequence_oid = seqrelid
    LOOP
        select_furthest := format('SELECT %s(%I) FROM %s WHERE %2$I BETWEEN $1 AND $2', CASE WHEN usage.is_ascending THEN 'max' ELSE 'min' END,
            usage.attname, usage.table_name);
        EXECUTE select_furthest INTO used_value USING usage.seqmin, usage.seqmax;
        own_value := coalesce((SELECT last_value FROM lagproof.stopped_sequence WHERE relation = usage.sequence_name),
            pg_sequence_last_value(usage.sequence_name), usage.seqstart);
        IF usage.is_ascending AND used_value > usage.middle_value AND own_value < usage.middle_value THEN
            EXECUTE select_furthest INTO ordinary_value USING usage.seqmin, usage.seqmax - usage.reserved_count;
            used_value := CASE WHEN ordinary_value >= usage.middle_value THEN used_value ELSE ordinary_value END;
        ELSIF NOT usage.is_ascending AND used_value < usage.middle_value AND own_value > usage.middle_value THEN
            EXECUTE select_furthest INTO ordinary_value USING usage.seqmin + usage.reserved_count, usage.seqmax;
            used_value := CASE WHEN ordinary_value <= usage.middle_value THEN used_value ELSE ordinary_value END;
        END IF;
        EXECUTE format(CASE WHEN EXISTS (SELECT FROM lagproof.stopped_sequence WHERE relation = usage.sequence_name)
            THEN 'UPDATE lagproof.stopped_sequence SET last_value = $2, is_called = true WHERE relation = $1 AND $2 %2$s last_value'
            ELSE 'SELECT setval($1, $2) FROM %s WHERE $2 %s last_value' END,
            usage.sequence_name, CASE WHEN usage.is_ascending THEN '>=' ELSE '<=' END)
        USING usage.sequence_name, used_value;
    END LOOP;
END $$;

-- find_unused_range returns the longest run of values after sampled_value that no integer column of a CYCLE sequence has,
-- as the two used values around it. The search covers the range from base_value to its end, and starts over at the
-- beginning only if it finds a negligible run: an empty one, or one that is shorter than 1% of the cycle and starts
-- more than 1% after sampled_value. Rollbacks leave those anywhere. There is no row if both searches find such a run.
-- own_value counts as used, and no table is read unless reads_rows is true.
CREATE OR REPLACE FUNCTION lagproof.find_unused_range(relation oid, sampled_value bigint, own_value bigint, reads_rows boolean)
RETURNS TABLE (base_value bigint, gap_start bigint, gap_end bigint) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    definition record;
    gap_length numeric;
    distance numeric;
BEGIN
    SELECT seqincrement::numeric AS increment, div(seqmax::numeric - seqmin, abs(seqincrement::numeric)) AS cycle_length,
        CASE WHEN seqincrement > 0 THEN seqmin ELSE seqmax END AS first_value, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS final_value,
        (SELECT string_agg(format('UNION ALL SELECT %I FROM %s', attname, attrelid::regclass), ' ')
            FROM lagproof.list_sequence_columns() WHERE sequence_oid = relation AND reads_rows) AS row_queries
    INTO STRICT definition FROM lagproof.sequence_definition WHERE seqrelid = relation;
    FOREACH base_value IN ARRAY ARRAY[sampled_value, definition.first_value] LOOP
        EXECUTE format('SELECT value, next_value FROM (
                SELECT value, lead(value, 1, value) OVER (ORDER BY value::numeric * $4) AS next_value
                FROM (VALUES ($1), ($2), ($3) %s) AS used (value) WHERE value BETWEEN least($1, $2) AND greatest($1, $2)
            ) AS gap ORDER BY abs(next_value::numeric - value) DESC, value::numeric * $4 DESC LIMIT 1', definition.row_queries)
        INTO gap_start, gap_end USING base_value, definition.final_value, own_value, definition.increment;
        gap_length := div(gap_end::numeric - gap_start, definition.increment);
        distance := div(gap_start::numeric - sampled_value, definition.increment);
        IF (gap_start::numeric - sampled_value) * definition.increment < 0 THEN
            distance := definition.cycle_length + distance;
        END IF;
        IF gap_length >= 2 AND (gap_length >= div(definition.cycle_length, 100) OR distance <= div(definition.cycle_length, 100)) THEN
            RETURN NEXT;
            RETURN;
        END IF;
    END LOOP;
END $$;

-- continue_cyclic_sequence sets a CYCLE sequence, whose furthest row can belong to the previous cycle, to the start of its
-- unused range. If it has none, the sequence skips a million values after sampled_value, but at most half a cycle.
CREATE OR REPLACE FUNCTION lagproof.continue_cyclic_sequence(relation regclass, sampled_value bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    furthest_value bigint := pg_sequence_last_value(relation);
    continued_value bigint;
BEGIN
    SELECT setval(relation, coalesce(
        (SELECT gap_start FROM lagproof.find_unused_range(relation, sampled_value, sampled_value, true)),
        (seqmin + mod(sampled_value::numeric - seqmin + range_size + skipped_count * seqincrement, range_size))::bigint))
    INTO continued_value FROM pg_sequence, LATERAL (SELECT seqmax::numeric - seqmin + 1) AS bounds (range_size),
        LATERAL (SELECT least(1000000, div(range_size, 2 * abs(seqincrement::numeric)))) AS margin (skipped_count)
    WHERE seqrelid = relation AND sampled_value BETWEEN seqmin AND seqmax;
    IF continued_value <> furthest_value THEN
        RAISE WARNING 'sequence % may have wrapped around, so its value % is an estimate; check it against the rows', relation, continued_value;
    END IF;
END $$;

-- release_sequences prepares the sequences of a copy that is about to lose its fence without a cutover.
CREATE OR REPLACE FUNCTION lagproof.release_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped record;
    cyclic_sequences lagproof.stopped_sequence[];
BEGIN
    PERFORM FROM lagproof.fence FOR UPDATE;
    -- The emergency SQL of every release calls this function.
    PERFORM lagproof.set_read_only(false), lagproof.resume_publications();
    -- Until the first sample arrives, the primary can have used a sequence that this copy knows as unused.
    UPDATE lagproof.stopped_sequence SET sampled_value = last_value
    WHERE sampled_value IS NULL AND (is_called OR relation IN (SELECT lagproof.list_estimated_sequences()));
    cyclic_sequences := ARRAY(
        SELECT stopped_sequence FROM lagproof.stopped_sequence JOIN lagproof.sequence_definition ON seqrelid = relation, lagproof.fence
        WHERE seqcycle AND sampled_value IS NOT NULL AND mode = 'replica' AND relation NOT IN (SELECT lagproof.list_estimated_sequences()));
    -- An estimated sequence skips a million values after the primary's latest sample, but at most half of those that remain
    -- to it and to the columns that it has not outgrown.
    FOR stopped IN
        UPDATE lagproof.stopped_sequence SET is_called = true, last_value = sampled_value + seqincrement * (
            SELECT least(1000000, trunc((CASE WHEN seqincrement > 0 THEN least(seqmax, min(column_limit))
                ELSE greatest(seqmin, -min(column_limit)) END::numeric - sampled_value) / seqincrement / 2))
            FROM unnest(limits) AS column_limit WHERE sampled_value BETWEEN -column_limit AND column_limit)
        FROM lagproof.sequence_definition LEFT JOIN lagproof.list_sequence_limits() ON sequence_oid = seqrelid, lagproof.fence
        WHERE seqrelid = relation AND mode = 'replica' AND relation IN (SELECT lagproof.list_estimated_sequences())
        RETURNING relation, last_value
    LOOP
        RAISE WARNING 'the latest value of sequence % may be in no integer column, so its value % is an estimate; check it against the rows',
            stopped.relation, stopped.last_value;
    END LOOP;
    PERFORM lagproof.resume_sequences();
    PERFORM lagproof.advance_sequences() FROM lagproof.fence WHERE mode IN ('replica', 'held');
    PERFORM lagproof.continue_cyclic_sequence(relation, sampled_value) FROM unnest(cyclic_sequences);
END $$;
REVOKE ALL ON FUNCTION lagproof.stop_sequences, lagproof.restore_definition, lagproof.widen_sequences, lagproof.resume_sequences,
    lagproof.list_sequences_to_stop, lagproof.stop_replica_sequences, lagproof.exhaust_widened_sequences,
    lagproof.lock_replica_fence, lagproof.restop_changed_sequences,
    lagproof.start_widened_sequences, lagproof.advance_sequences, lagproof.release_sequences,
    lagproof.find_unused_range, lagproof.continue_cyclic_sequence FROM PUBLIC;
