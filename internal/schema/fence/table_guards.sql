
CREATE OR REPLACE FUNCTION lagproof.refuse_client_write()
RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE insufficient_privilege USING MESSAGE = format('only lagproof''s role may change table %s', tg_relid::regclass);
END $$;

DO $$
DECLARE
    table_oid pg_catalog.regclass;
BEGIN
    -- pg_write_all_data may write every table, but lacks the privilege TRIGGER. Row security would break its dumps.
    FOR table_oid IN
        SELECT oid FROM pg_catalog.pg_class WHERE relnamespace = 'lagproof'::pg_catalog.regnamespace AND relkind = 'r'
            AND relname <> 'identity' -- A new copy has no such table yet.
            AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = pg_class.oid AND tgname = 'lagproof_owner')
    LOOP
        EXECUTE pg_catalog.format('CREATE TRIGGER lagproof_owner BEFORE INSERT OR UPDATE OR DELETE ON %s FOR EACH STATEMENT '
            'WHEN (NOT pg_catalog.has_table_privilege(%1$L::pg_catalog.regclass, ''TRIGGER'')) '
            'EXECUTE FUNCTION lagproof.refuse_client_write()', table_oid);
    END LOOP;
END $$;
