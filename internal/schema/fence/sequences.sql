-- No trigger fires for nextval or setval, and privileges do not bind a superuser. A stopped sequence instead has
-- a range of only its last two values, and is exhausted. RESTART makes the change transactional, and discards the
-- values that other sessions have cached.

-- stop_sequences stops each sequence of the application that is still running. It waits for the transactions that have used one.
-- Unless relation_oids is NULL, it ignores every other sequence.
CREATE OR REPLACE FUNCTION lagproof.stop_sequences(relation_oids oid[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    running record;
BEGIN
    FOR running IN
        SELECT seqrelid::regclass AS relation, seqstart, seqmin, seqmax, seqcycle,
            CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS final_value,
            CASE WHEN seqincrement > 0 THEN format('MINVALUE %s', seqmax - 1) ELSE format('MAXVALUE %s', seqmin + 1) END AS bound_clause
        FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE {{user_schema}} AND NOT EXISTS (SELECT FROM lagproof.stopped_sequence WHERE relation = seqrelid AND is_narrowed)
            AND (relation_oids IS NULL OR seqrelid = ANY (relation_oids))
        ORDER BY seqrelid
    LOOP
        -- This statement only takes the lock, which LOCK TABLE refuses for a sequence.
        EXECUTE format('ALTER SEQUENCE %s START %s', running.relation, running.seqstart);
        EXECUTE format('INSERT INTO lagproof.stopped_sequence SELECT $1, $2, $3, $4, $5, last_value, is_called FROM %s '
            'ON CONFLICT (relation) DO UPDATE SET is_narrowed = true', running.relation)
        USING running.relation, running.seqstart, running.seqmin, running.seqmax, running.seqcycle;
        EXECUTE format('ALTER SEQUENCE %s %s START %s RESTART NO CYCLE', running.relation, running.bound_clause, running.final_value);
        PERFORM setval(running.relation, running.final_value);
    END LOOP;
EXCEPTION WHEN lock_not_available THEN
    RAISE lock_not_available USING MESSAGE = format('an open transaction has used sequence %s', running.relation);
END $$;

-- restore_definition leaves the sequence at its final value.
CREATE OR REPLACE FUNCTION lagproof.restore_definition(stopped lagproof.stopped_sequence)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER SEQUENCE %s MINVALUE %s MAXVALUE %s START %s %s', stopped.relation, stopped.min_value,
        stopped.max_value, stopped.start_value, CASE WHEN stopped.cycles THEN 'CYCLE' ELSE 'NO CYCLE' END);
END $$;

-- widen_sequences restores the definitions ahead of a rollback's pause. nextval still fails afterwards.
CREATE OR REPLACE FUNCTION lagproof.widen_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped lagproof.stopped_sequence;
BEGIN
    FOR stopped IN
        UPDATE lagproof.stopped_sequence SET is_narrowed = false
        WHERE is_narrowed AND NOT cycles AND relation IN (SELECT seqrelid FROM pg_sequence) RETURNING *
    LOOP
        PERFORM lagproof.restore_definition(stopped);
    END LOOP;
    -- An exhausted CYCLE sequence would wrap around, so the opening restores it. This statement only takes its lock, so
    -- that a transaction which would delay the opening aborts the attempt instead.
    FOR stopped IN SELECT * FROM lagproof.stopped_sequence WHERE cycles AND relation IN (SELECT seqrelid FROM pg_sequence) LOOP
        EXECUTE format('ALTER SEQUENCE %s NO CYCLE', stopped.relation);
    END LOOP;
END $$;

-- start_widened_sequences resumes them when the fence opens. It needs no lock that a client's transaction can hold, and is
-- therefore not transactional. A repetition keeps the values that clients have taken since the interrupted call.
CREATE OR REPLACE FUNCTION lagproof.start_widened_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped record;
BEGIN
    FOR stopped IN
        WITH deleted AS (DELETE FROM lagproof.stopped_sequence WHERE NOT is_narrowed RETURNING *)
        SELECT deleted.*, seqincrement > 0 AS is_ascending FROM deleted JOIN pg_sequence ON seqrelid = relation
    LOOP
        IF (CASE WHEN stopped.is_ascending
            THEN nullif(pg_sequence_last_value(stopped.relation), stopped.max_value) >= stopped.last_value
            ELSE nullif(pg_sequence_last_value(stopped.relation), stopped.min_value) <= stopped.last_value END) IS NOT TRUE THEN
            PERFORM setval(stopped.relation, stopped.last_value, stopped.is_called);
        END IF;
    END LOOP;
END $$;

-- resume_sequences undoes stop_sequences.
CREATE OR REPLACE FUNCTION lagproof.resume_sequences(relation_oids oid[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stopped lagproof.stopped_sequence;
BEGIN
    FOR stopped IN
        WITH deleted AS (DELETE FROM lagproof.stopped_sequence WHERE relation_oids IS NULL OR relation = ANY (relation_oids) RETURNING *)
        SELECT deleted.* FROM deleted JOIN pg_sequence ON seqrelid = relation ORDER BY seqrelid
    LOOP
        -- The new storage that this assigns makes setval transactional.
        PERFORM lagproof.restore_definition(stopped);
        PERFORM setval(stopped.relation, stopped.last_value, stopped.is_called);
    END LOOP;
END $$;

-- advance_sequences moves each sequence past the values of the integer columns that it feeds. The log holds no change of a sequence.
CREATE OR REPLACE FUNCTION lagproof.advance_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    usage record;
BEGIN
    FOR usage IN
        SELECT seqrelid::regclass AS sequence_name, attrelid::regclass AS table_name, attname, seqincrement > 0 AS is_ascending, seqmin, seqmax
        FROM pg_sequence
        JOIN (
            SELECT objid, refobjid, refobjsubid FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass
            UNION
            SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON pg_attrdef.oid = objid
            WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
        ) AS dependency (sequence_oid, table_oid, column_number) ON sequence_oid = seqrelid
        JOIN pg_attribute ON attrelid = table_oid AND attnum = column_number AND atttypid = ANY ('{int2,int4,int8}'::regtype[])
        JOIN pg_class ON pg_class.oid = table_oid AND relkind IN ('r', 'p') AND relpersistence <> 't'
    LOOP
        EXECUTE format('SELECT setval(%L, used) FROM (SELECT %s(%I) AS used FROM %s WHERE %3$I BETWEEN $1 AND $2) AS stored, %1$s WHERE used %5$s last_value',
            usage.sequence_name, CASE WHEN usage.is_ascending THEN 'max' ELSE 'min' END, usage.attname, usage.table_name,
            CASE WHEN usage.is_ascending THEN '>=' ELSE '<=' END)
        USING usage.seqmin, usage.seqmax;
    END LOOP;
END $$;

-- release_sequences prepares the sequences of a copy that is about to lose its fence without a cutover.
CREATE OR REPLACE FUNCTION lagproof.release_sequences()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lagproof.resume_sequences();
    PERFORM lagproof.advance_sequences() FROM lagproof.fence WHERE mode IN ('replica', 'held');
END $$;
REVOKE ALL ON FUNCTION lagproof.stop_sequences, lagproof.restore_definition, lagproof.widen_sequences, lagproof.resume_sequences,
    lagproof.start_widened_sequences, lagproof.advance_sequences, lagproof.release_sequences FROM PUBLIC;
