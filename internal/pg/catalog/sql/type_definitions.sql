-- type_part: each user-defined column type with every type that it contains.
, type_part (type_oid, part_oid) AS (
    SELECT DISTINCT atttypid, atttypid FROM pg_attribute WHERE atttypid >= 16384
    UNION
    SELECT type_oid, contained.oid
    FROM type_part JOIN pg_type ON pg_type.oid = part_oid, LATERAL (
        VALUES (typelem), (typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
        UNION ALL SELECT rngsubtype FROM pg_range WHERE pg_type.oid IN (rngtypid, rngmultitypid)
    ) AS contained (oid)
    WHERE contained.oid >= 16384
),
-- name_type: regclass and the similar types, whose text form is the name of an object, and the types that contain one.
builtin_name_type (type_oid) AS MATERIALIZED (
    SELECT unnest(ARRAY[oid, typarray]) FROM pg_type WHERE oid = ANY ('{regclass,regcollation,regconfig,regdictionary,
        regnamespace,regoper,regoperator,regproc,regprocedure,regrole,regtype}'::regtype[])
),
name_type AS MATERIALIZED (
    TABLE builtin_name_type
    UNION
    SELECT type_oid FROM type_part JOIN pg_type ON pg_type.oid = part_oid, LATERAL (
        VALUES (typbasetype) UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
    ) AS contained (oid)
    WHERE contained.oid IN (TABLE builtin_name_type)
),
-- type_definition: what determines the text form of stored values. Renaming an enum label or adding
-- an attribute to a composite type changes that form without writing a row.
type_definition AS (
    SELECT type_oid, array_agg(definition ORDER BY definition COLLATE "C") AS definitions,
        array_agg(concat(ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum),
                         ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = part_oid ORDER BY enumsortorder)) ORDER BY part_oid) AS type_versions
    FROM type_part JOIN pg_type ON pg_type.oid = part_oid, concat(
        ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = part_oid ORDER BY enumsortorder),
        ARRAY(SELECT (attname, regexp_replace(format_type(atttypid, atttypmod), {{unquote_keywords}})) FROM pg_attribute
              WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)) AS definition
    GROUP BY type_oid
)
