
-- report_write tells a gateway, once in each transaction, that a statement which it may have taken for a read has written.
-- A gateway relies on these reports if this function exists. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.report_write()
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_catalog.set_config('lagproof.reports_writes', 'off', true);
    RAISE INFO USING ERRCODE = 'LP001', MESSAGE = 'lagproof: write';
    RETURN NULL;
END $$;

-- needs_write_report is false for a query that begins with D, I or U, which a gateway never takes for a read.
CREATE OR REPLACE FUNCTION lagproof.needs_write_report()
RETURNS boolean LANGUAGE sql
RETURN (pg_catalog.ascii(pg_catalog.current_query()) OPERATOR(pg_catalog.|) 32) OPERATOR(pg_catalog.<>) ALL ('{100,105,117}'::pg_catalog.int4[])
    AND pg_catalog.current_setting('lagproof.reports_writes', true) OPERATOR(pg_catalog.=) 'on';
