-- A replica empties a table whose rows an ALTER TABLE resends. A summary shows whether it had the same rows as the primary.
-- Otherwise it can have the last copy of a row that the primary's storage has lost; see reload.sql.

-- Returns the single value of a query of relation on a replica.
CREATE OR REPLACE FUNCTION lagproof.query_text(relation regclass, query text)
RETURNS text LANGUAGE plpgsql AS $function$
DECLARE
    value_text text;
BEGIN
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM set_config('lagproof.is_writer', 'on', true);
        RETURN c0 FROM lagproof.query_as_owner(relation, query, ROW(), 0, 'c0 text') AS result (c0 text);
    END IF;
    EXECUTE query INTO value_text;
    RETURN value_text;
END $function$;

-- Returns the SQL expression for the text of column_names.
CREATE OR REPLACE FUNCTION lagproof.format_row_text(column_names text[])
RETURNS text LANGUAGE sql IMMUTABLE AS $function$
    SELECT format('pg_catalog.format(''%%s'', ROW(%s)) COLLATE pg_catalog."C"', string_agg(quote_ident(column_name), ', '))
    FROM unnest(column_names) AS column_name
$function$;

-- Returns the row count of a table and a sum of hashes of column_names. It hashes their UTF8 form if is_converted and every row has one.
CREATE OR REPLACE FUNCTION lagproof.summarize_rows(relation regclass, column_names text[], is_primary boolean, is_converted boolean DEFAULT true)
RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC'
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off
SET row_security = off AS $function$
DECLARE
    query text := format('SELECT pg_catalog.concat_ws('' '', pg_catalog.count(*), pg_catalog.sum(pg_catalog.hashtextextended(%s, 0))) '
        || 'FROM ONLY %s',
        format(CASE WHEN is_converted THEN 'pg_catalog.encode(pg_catalog.sha256(pg_catalog.convert_to(%s, ''UTF8'')), ''hex'')' ELSE '%s' END,
            lagproof.format_row_text(column_names)), relation);
    function_name text;
    summary text;
BEGIN
    function_name := CASE WHEN is_primary THEN lagproof.create_row_reader(relation) END;
    IF function_name IS NULL THEN
        RETURN lagproof.query_text(relation, query);
    END IF;
    EXECUTE format('SELECT c0 FROM %s($1, ROW(), $2) AS result (c0 text)', function_name) INTO summary
    USING query, lagproof.get_search_path(relation);
    EXECUTE format('DROP FUNCTION %s(text, record, text)', function_name);
    RETURN summary;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character OR undefined_function THEN
    IF NOT is_converted THEN
        RAISE;
    END IF;
    RETURN lagproof.summarize_rows(relation, column_names, is_primary, is_converted => false);
END $function$;

-- Summarizes, by table name, the columns that an ALTER TABLE does not name, whose values it has therefore kept.
CREATE OR REPLACE FUNCTION lagproof.summarize_resent_tables(statement text, resent_oids oid[])
RETURNS jsonb LANGUAGE sql AS $function$
    SELECT jsonb_object_agg(relation, jsonb_build_object(
        'column_names', column_names, 'summary', lagproof.summarize_rows(relation, column_names, is_primary => true)))
    FROM unnest(resent_oids::regclass[]) AS relation, LATERAL (SELECT ARRAY(
        SELECT attname::text FROM pg_attribute
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND NOT lagproof.mentions_column(statement, attname)
        ORDER BY attnum)) AS unnamed (column_names)
$function$;

-- Reports whether relation, a resent table of payload, is known to have the rows that the primary's had.
CREATE OR REPLACE FUNCTION lagproof.has_summarized_rows(payload jsonb, relation regclass)
RETURNS boolean LANGUAGE plpgsql AS $function$
BEGIN
    RETURN EXISTS (
        SELECT FROM jsonb_each(nullif(payload -> 'row_summaries', 'null')), jsonb_to_record(value) AS summarized (column_names text[], summary text)
        WHERE CASE WHEN to_regclass(key) = relation THEN summary = lagproof.summarize_rows(relation, column_names, is_primary => false) END);
EXCEPTION
    WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
        RAISE;
    WHEN OTHERS THEN
        RETURN false;
END $function$;
