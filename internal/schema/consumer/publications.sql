-- The publications that are not lagproof's. to_jsonb reads the columns that only some versions have.
SELECT pubname, pg_get_userbyid(pubowner), puballtables,
    ARRAY(
        SELECT concat('TABLE ONLY ', prrelid::regclass, (
                SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attname) || ')' FROM pg_attribute
                WHERE attrelid = prrelid AND attnum IN (SELECT jsonb_array_elements_text(nullif(to_jsonb(member) -> 'prattrs', 'null'))::int2)),
            ' WHERE (' || {{row_filter}} || ')') COLLATE "C"
        FROM pg_publication_rel AS member WHERE prpubid = publication.oid ORDER BY 1)
    || ARRAY(
        SELECT concat('TABLES IN SCHEMA ', refobjid::regnamespace) COLLATE "C" FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND (classid, objid) IN (
            SELECT classid, objid FROM pg_depend
            WHERE refclassid = publication.tableoid AND refobjid = publication.oid AND classid <> 'pg_publication_rel'::regclass)
        ORDER BY 1),
    concat(format('publish = %L, publish_via_partition_root = %L', {{publish_option}}, pubviaroot::text),
        CASE WHEN to_jsonb(publication) ->> 'pubgencols' = 's' THEN ', publish_generated_columns = stored' END)
FROM pg_publication AS publication WHERE pubname !~ '{{publication_pattern}}' ORDER BY pubname
