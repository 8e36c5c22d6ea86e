-- The tables that the session's transaction may have altered or dropped, by the locks on them or on their indexes. The
-- second column is true if another object depends on the row type of one of them.
WITH locked AS MATERIALIZED (
    SELECT DISTINCT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = relation), relation) AS table_oid FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
)
SELECT coalesce(array_agg(table_oid), '{}'), coalesce(bool_or((
    SELECT true FROM pg_class JOIN pg_type ON pg_type.oid = reltype
    JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[reltype, typarray]) AND deptype = 'n'
    WHERE pg_class.oid = table_oid AND relnamespace <> 'lagproof'::regnamespace LIMIT 1)), false)
FROM locked
