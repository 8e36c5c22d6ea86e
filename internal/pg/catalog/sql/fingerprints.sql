-- application_object: the functions, operators and casts that belong to no extension. An operator or cast has no words.
, application_object AS MATERIALIZED (
    SELECT catalog_oid, oid, regexp_replace(' ' || lower(name) || ' ', '\W+', ' ', 'g') AS name_words FROM (
        SELECT pg_proc.tableoid, pg_proc.oid, proname FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
        WHERE pg_proc.oid >= 16384 AND {{user_schema}}
        UNION ALL SELECT tableoid, oid, '' FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT tableoid, oid, '' FROM pg_cast WHERE oid >= 16384
    ) AS object (catalog_oid, oid, name)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog_oid AND objid = oid AND deptype IN ('e', 'i'))
),
-- generation_part: each generated column with every object that its expression may call. PostgreSQL records
-- no dependency of a function with a string body, so that reaches each object whose words the body contains.
generation_part (table_oid, column_number, catalog_oid, part_oid) AS (
    SELECT adrelid, adnum, pg_attrdef.tableoid, oid FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE attgenerated <> ''
    UNION
    SELECT table_oid, column_number, called.* FROM generation_part, LATERAL (
        SELECT refclassid, refobjid FROM pg_depend
        WHERE classid = catalog_oid AND objid = part_oid AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        UNION ALL
        -- Before PostgreSQL 15, the column has the dependencies of its expression.
        SELECT refclassid, refobjid FROM pg_depend
        WHERE catalog_oid = 'pg_attrdef'::regclass AND (classid, objid, objsubid) = ('pg_class'::regclass, table_oid, column_number)
          AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        UNION ALL
        SELECT named.catalog_oid, named.oid FROM (
            SELECT regexp_replace(' ' || lower(prosrc) || ' ', '\W+', ' ', 'g') AS body_words
            FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
            WHERE pg_proc.tableoid = catalog_oid AND pg_proc.oid = part_oid AND lanname NOT IN ('c', 'internal') AND prosrc <> '' OFFSET 0
        ) AS caller JOIN application_object AS named ON strpos(body_words, name_words COLLATE "C") > 0
    ) AS called
),
generation_function AS MATERIALIZED (
    SELECT table_oid, column_number, array_agg(body ORDER BY body COLLATE "C") AS bodies,
        array_agg((catalog_oid, part_oid, pg_proc.xmin) ORDER BY catalog_oid, part_oid) AS generation_versions
    FROM generation_part LEFT JOIN pg_proc ON pg_proc.tableoid = catalog_oid AND oid = part_oid,
        concat((regexp_replace(oid::regprocedure::text, {{unquote_keywords}}), prosrc,
            regexp_replace(pg_get_function_sqlbody(oid), {{unquote_keywords}}),
            regexp_replace(pg_get_expr(proargdefaults, 0), {{unquote_keywords}}), proisstrict,
            -- lagproof itself sets search_path on some copies.
            ARRAY(SELECT setting FROM unnest(proconfig) AS setting WHERE setting !~ '^search_path=' ORDER BY setting COLLATE "C"))) AS body
    GROUP BY table_oid, column_number
),
-- object_names: changes with the name of any object, which is the text form of a regclass or similar value. It also
-- changes with each new object, so only a table that is scrubbed quickly depends on it.
object_names AS MATERIALIZED (
    SELECT sum(hashtext(name)) AS names_hash FROM (
        SELECT concat(oid, oid::regclass) FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT concat(oid, oid::regtype) FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0
        UNION ALL SELECT concat(oid, oid::regproc) FROM pg_proc WHERE oid >= 16384 AND NOT pg_is_other_temp_schema(pronamespace)
    ) AS object (name)
),
-- selected_table: those with the OIDs in $1, or all if that is NULL.
selected_table AS NOT MATERIALIZED (
    SELECT * FROM user_table WHERE relkind = 'r' AND ($1::oid[] IS NULL OR oid = ANY ($1))
),
table_columns AS (
    SELECT attrelid,
        array_agg((attname, regexp_replace(format_type(atttypid, atttypmod), {{unquote_keywords}}), attgenerated, definitions, bodies)
            ORDER BY attname) AS columns,
        array_agg((attnum, atttypid, type_versions, generation_versions) ORDER BY attname) AS attributes,
        -- The rows that are older than a column take its value from the catalog.
        string_agg(attnum::text || attmissingval::text, '' ORDER BY attnum) FILTER (WHERE atthasmissing) AS missing_values,
        string_agg(to_hex(hashtextextended((attnum, atttypid, attgenerated, type_versions, generation_versions,
            CASE WHEN atthasmissing THEN attmissingval::text END)::text, 0)) || ' ', '' ORDER BY attnum) AS column_versions,
        sum(pg_attribute.xmin::text::int8)::int8 AS attribute_version,
        bool_or(atttypid = ANY ('{regclass,regclass[],regtype,regtype[],regproc,regprocedure,regnamespace}'::regtype[])) AS stores_names,
        bool_or(atttypid IN (TABLE name_type)) AS depends_on_renames
    FROM pg_attribute LEFT JOIN type_definition ON type_oid = atttypid
    LEFT JOIN generation_function ON table_oid = attrelid AND column_number = attnum
    WHERE attrelid = ANY (ARRAY(SELECT oid FROM selected_table)) AND attnum > 0 AND NOT attisdropped
    GROUP BY attrelid
)
SELECT nspname, relname, oid, relfilenode,
    coalesce(hashtextextended(attributes::text || concat(
        CASE WHEN stores_names AND relpages < 1000 THEN (SELECT names_hash FROM object_names) END, missing_values), 0), 0),
    coalesce(attribute_version, 0),
    ARRAY(SELECT (member.oid, publication.xmin) FROM pg_publication_rel AS member JOIN pg_publication AS publication ON publication.oid = prpubid
          WHERE prrelid = user_table.oid AND pubname ~ '{{publication_pattern}}')::text,
    left(encode(sha256(textsend((
        columns,
        ARRAY(SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
              WHERE indexrelid = key_index_oid ORDER BY array_position(indkey[:], attnum)),
        ARRAY(SELECT regexp_replace(inhparent::regclass::text, {{unquote_keywords}}) FROM pg_inherits WHERE inhrelid = user_table.oid ORDER BY inhseqno),
        pg_get_expr(relpartbound, 0)
    )::text)), 'hex'), 32),
    is_published, is_fenced,
    NOT is_published AND oid IN (
        SELECT prrelid FROM pg_publication_rel JOIN pg_publication AS publication ON publication.oid = prpubid
        WHERE pubname = '{{load_publication}}' AND pubupdate AND pubdelete AND pubtruncate AND prqual IS NULL AND prattrs IS NULL),
    concat(CASE WHEN stores_names AND relpages < 1000 THEN (SELECT names_hash FROM object_names) END, column_versions), relnatts,
    coalesce((SELECT key_index_oid FROM pg_class WHERE pg_class.oid = user_table.oid AND relreplident = 'f'), 0)::text,
    coalesce(depends_on_renames, false)
FROM selected_table AS user_table LEFT JOIN table_columns ON attrelid = oid
ORDER BY nspname, relname
