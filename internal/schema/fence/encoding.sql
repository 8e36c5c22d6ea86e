-- Rows and statements travel as UTF-8. These functions refuse what another copy would then store differently.

-- check_encoding returns true, or raises an error if row_text changes in the conversion to UTF-8 and back. Every name
-- is qualified, because a SET clause would invalidate the session's search path cache for each row.
CREATE OR REPLACE FUNCTION lagproof.check_encoding(row_text text, table_oid regclass, row_id tid)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_catalog.convert_from(pg_catalog.convert_to(row_text, 'UTF8'), 'UTF8') OPERATOR(pg_catalog.=) row_text COLLATE pg_catalog."C" THEN
        RETURN true;
    END IF;
    RAISE feature_not_supported USING
        MESSAGE = pg_catalog.format('lagproof cannot replicate %s: it has a character of %s that shares its Unicode code point with another',
            CASE WHEN table_oid OPERATOR(pg_catalog.=) 'lagproof.marker'::pg_catalog.regclass THEN 'this statement'
                WHEN row_id IS NULL THEN pg_catalog.format('a new row of table %s', table_oid)
                ELSE pg_catalog.format('the row of table %s with ctid %s', table_oid, row_id) END,
            pg_catalog.getdatabaseencoding()),
        HINT = 'Use the character that convert_from(convert_to(value, ''UTF8''), ''UTF8'') returns.';
END $$;

-- format_large_row returns the values of new_row that need a check. It omits bytea, and an unchanged value that exceeds
-- the largest page, which the log does not repeat. Unlike pg_attribute, these functions are current in any snapshot.
CREATE OR REPLACE FUNCTION lagproof.format_large_row(table_oid oid, new_row anyelement, old_row anyelement)
RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    row_text text;
BEGIN
    -- The planner copies a row for each reference to its parameter, so OFFSET keeps each to one.
    EXECUTE (
        SELECT format('SELECT array_to_string(ARRAY[%s], '','') FROM (SELECT $1, $2 OFFSET 0) AS version (new_row, old_row)', string_agg(format(
            'CASE WHEN pg_typeof((new_row).%1$I) = ''bytea''::regtype THEN NULL '
            'WHEN pg_column_size((new_row).%1$I) > 32768 AND record_image_eq(ROW((new_row).%1$I), ROW((old_row).%1$I)) THEN NULL '
            'ELSE format(''%%s'', (new_row).%1$I) END',
            (pg_identify_object_as_address('pg_class'::regclass, table_oid, column_number)).object_names[3]), ', '))
        FROM generate_series(1, 1600) AS column_number
        WHERE has_column_privilege(table_oid, column_number::int2, 'SELECT') IS NOT NULL)
    INTO row_text USING new_row, old_row;
    RETURN row_text;
END $$;

-- format calls only output functions, whereas the application can define a cast of its row type to text.
CREATE OR REPLACE FUNCTION lagproof.enforce_encoding()
RETURNS trigger LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN lagproof.check_encoding(CASE WHEN pg_catalog.pg_column_size(NEW) OPERATOR(pg_catalog.>) 524288
        THEN lagproof.format_large_row(tg_relid, NEW, OLD) ELSE pg_catalog.format('%s', NEW) END, tg_relid, NULL) THEN NULL END;
END $$;

-- Checks the rows of tables after a rewrite, which fires no row trigger. A policy must not run as lagproof's role.
CREATE OR REPLACE FUNCTION lagproof.check_rewritten_encoding(table_oids oid[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    table_oid regclass;
BEGIN
    FOR table_oid IN
        SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY (table_oids) AND tgname = 'lagproof_encoding'
            AND has_table_privilege(tgrelid, 'SELECT') AND NOT row_security_active(tgrelid)
    LOOP
        EXECUTE format('SELECT count(lagproof.check_encoding(format(''%%s'', ROW(%s)), $1, NULL)) FROM ONLY %s', (
            SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
            WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'), table_oid)
        USING table_oid;
    END LOOP;
END $$;

-- Gives a table trigger lagproof_encoding if the database needs it, and removes one that came with a dump. The rows that
-- lagproof itself writes were UTF-8, so the trigger skips them.
CREATE OR REPLACE FUNCTION lagproof.reconcile_encoding_trigger(table_oid regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    required_state "char" := (
        SELECT 'A' FROM pg_class WHERE oid = table_oid AND relkind = 'r' AND getdatabaseencoding() !~ '{{lossless_encodings}}');
BEGIN
    IF required_state IS NOT DISTINCT FROM (SELECT tgenabled FROM pg_trigger WHERE tgrelid = table_oid AND tgname = 'lagproof_encoding') THEN
        RETURN;
    ELSIF required_state IS NULL THEN
        EXECUTE format('DROP TRIGGER lagproof_encoding ON %s', table_oid);
        RETURN;
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER lagproof_encoding AFTER INSERT OR UPDATE ON %s FOR EACH ROW '
        'WHEN (current_setting(''lagproof.agent'', true) IS DISTINCT FROM ''on'') EXECUTE FUNCTION lagproof.enforce_encoding()', table_oid);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER lagproof_encoding', table_oid);
END $$;

-- Refuses a new table of the primary whose rows would belong to other partitions on a copy with another encoding.
CREATE OR REPLACE FUNCTION lagproof.check_partition_encoding(table_oid regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    other record;
BEGIN
    FOR other IN
        SELECT * FROM lagproof.other_encoding
        WHERE (SELECT mode = 'open' FROM lagproof.fence) AND current_setting('lagproof.agent', true) IS DISTINCT FROM 'on'
            AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_oid AND tgname = 'lagproof_fence')
            AND ARRAY(SELECT pg_partition_ancestors(table_oid)::oid) && ARRAY({{text_hash_tables}})
        ORDER BY site
    LOOP
        RAISE feature_not_supported USING
            MESSAGE = format('lagproof cannot replicate table %s: it is hash-partitioned on text, whose hash differs between encoding %s here and %s at site %s',
                table_oid, getdatabaseencoding(), other.encoding, other.site),
            HINT = 'Partition the table by list, or by hash of other columns.';
    END LOOP;
END $$;
GRANT EXECUTE ON FUNCTION lagproof.check_encoding, lagproof.format_large_row, lagproof.enforce_encoding TO PUBLIC;
