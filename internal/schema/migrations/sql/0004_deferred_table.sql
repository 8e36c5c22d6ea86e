-- table_name is the statement's own table as its text names it, and NULL in the rows of earlier releases. is_early marks an
-- index that may be built as soon as that table is exact, while the log is applied.
ALTER TABLE lagproof.deferred_statement ADD table_name text, ADD is_early boolean NOT NULL DEFAULT false;
