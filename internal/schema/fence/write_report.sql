
-- report_write tells a gateway, once in each transaction, that a statement which it may have taken for a read has written.
-- A gateway relies on these reports if this function exists. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.report_write()
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_catalog.set_config('lagproof.reports_writes', 'off', true);
    RAISE INFO USING ERRCODE = 'LP001', MESSAGE = 'lagproof: write';
    RETURN NULL;
END $$;

-- is_evident_write reports whether the query begins with D, I or U, so that a gateway never takes it for a read.
CREATE OR REPLACE FUNCTION lagproof.is_evident_write()
RETURNS boolean LANGUAGE sql
RETURN pg_catalog.ascii(pg_catalog.current_query()) OPERATOR(pg_catalog.=) ANY ('{68,73,85,100,105,117}'::pg_catalog.int4[]);

CREATE OR REPLACE FUNCTION lagproof.needs_write_report()
RETURNS boolean LANGUAGE sql
RETURN pg_catalog.current_setting('lagproof.reports_writes', true) OPERATOR(pg_catalog.=) 'on' AND NOT lagproof.is_evident_write();
