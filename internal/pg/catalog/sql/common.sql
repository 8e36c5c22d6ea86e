-- usable_key: the indexes whose values identify a row and appear in every change of it.
WITH RECURSIVE usable_key AS NOT MATERIALIZED (
    SELECT * FROM pg_index
    WHERE indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indexprs IS NULL
      -- A key WITHOUT OVERLAPS has an exclusion index, in which unequal keys conflict.
      AND NOT indisexclusion
      -- Statements compare keys with = and <. No operator accepts a domain over an enum, and hstore calls its own #<#.
      AND NOT EXISTS (
          SELECT FROM generate_series(0, indnkeyatts - 1) AS key_index WHERE (
              SELECT CASE WHEN opcintype = 'anyenum'::regtype
                  THEN (SELECT (SELECT typtype = 'd' FROM pg_type WHERE oid = atttypid) FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[key_index])
                  ELSE opcname = 'btree_hstore_ops' END
              FROM pg_opclass WHERE oid = indclass[key_index]))
      AND (SELECT bool_and(attnotnull AND attgenerated = '') FROM pg_attribute
           WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1]))
      -- Under the column's collation, two keys of an index with another collation can be equal.
      AND (indisprimary OR NOT EXISTS (
          SELECT FROM unnest(indkey, indcollation) AS key (key_attnum, key_collation) JOIN pg_attribute ON attnum = key_attnum
          WHERE attrelid = indrelid AND attcollation <> key_collation))
      -- From PostgreSQL 18 on, attnotnull is also set by a NOT VALID constraint.
      AND (indisprimary OR NOT EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = indrelid AND contype = 'n' AND NOT convalidated AND conkey[1] = ANY (indkey)))
),
-- user_table: the application's logged tables, partitioned ones included.
user_table AS NOT MATERIALIZED (
    SELECT pg_class.*, nspname,
        (SELECT indexrelid FROM usable_key
         WHERE indrelid = pg_class.oid AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
        ) AS key_index_oid,
        -- Before PostgreSQL 15, prqual and prattrs resolve to the outer query.
        (SELECT (SELECT count(*) > 0 FROM pg_publication_rel
         WHERE prrelid = pg_class.oid AND prqual IS NULL AND prattrs IS NULL AND prpubid IN (
             SELECT oid FROM pg_publication
             WHERE pubname ~ '{{publication_pattern}}' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot))
         FROM (SELECT NULL AS prqual, NULL AS prattrs) AS unfiltered
        ) AS is_published,
        (SELECT count(*) > 0 FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgname = 'lagproof_fence' AND tgenabled = 'A') AS is_fenced
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE (relkind = 'r' AND relpersistence = 'p' OR relkind = 'p') AND {{user_schema}}
)
