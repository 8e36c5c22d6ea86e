-- A replica replays a large CREATE INDEX as an empty, invalid index, which REINDEX CONCURRENTLY fills while the log is applied.
-- Later DDL finds that index in the catalog, and so renames, alters or drops it as on the primary. See pending_indexes.go.

-- Lists the rows of pending_index whose index still needs its build. A rewrite of its table builds it too.
CREATE OR REPLACE FUNCTION lagproof.list_unbuilt_indexes()
RETURNS SETOF lagproof.pending_index LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT pending_index.* FROM lagproof.pending_index
    JOIN pg_index ON (indexrelid, indrelid) = (index_oid, table_oid) AND NOT indisvalid
$function$;

-- Raises an error if one of index_oids is unbuilt. The agent then waits for those builds, and replays the statement again.
-- A build in the statement's transaction would retain all its WAL in the slot.
CREATE OR REPLACE FUNCTION lagproof.require_built_indexes(index_oids oid[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    required record;
BEGIN
    SELECT string_agg(index_oid::regclass::text, ', ') AS names, array_agg(index_oid) AS oids, min(error) AS error INTO required
    FROM lagproof.list_unbuilt_indexes() WHERE index_oid = ANY (index_oids);
    IF required.error IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('it needs index %s, whose build has failed', required.names);
    ELSIF required.oids IS NOT NULL THEN
        RAISE lock_not_available USING MESSAGE = format('a schema change waits for the build of index %s', required.names),
            TABLE = 'pending_index', DETAIL = required.oids::text;
    END IF;
END $function$;

-- Is require_built_indexes for a statement that has failed with an error which an invalid index can cause.
CREATE OR REPLACE FUNCTION lagproof.require_mentioned_indexes(statement text)
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $function$
    SELECT lagproof.require_built_indexes(ARRAY(
        SELECT index_oid FROM lagproof.list_unbuilt_indexes()
        JOIN pg_class ON oid = ANY (ARRAY[index_oid, table_oid] || ARRAY(SELECT pg_partition_ancestors(table_oid)::oid))
        WHERE lagproof.mentions_name(statement, relname)))
$function$;

-- Is require_built_indexes for ALTER TABLE ... ATTACH PARTITION, which would build another index in place of an invalid one.
CREATE OR REPLACE FUNCTION lagproof.require_attached_indexes(partition_name text)
RETURNS void LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp AS $function$
    SELECT lagproof.require_built_indexes(ARRAY(
        SELECT index_oid FROM parse_ident(partition_name) AS parts, lagproof.list_unbuilt_indexes()
        JOIN pg_class ON oid = ANY (table_oid || ARRAY(SELECT pg_partition_ancestors(table_oid)::oid))
        WHERE relname = parts[cardinality(parts)]::name))
$function$;

-- LIKE also copies the second index that exists during REINDEX CONCURRENTLY. This drops the indexes of the table that payload
-- has created, unless the primary has them.
CREATE OR REPLACE FUNCTION lagproof.drop_surplus_indexes(payload jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    EXECUTE coalesce((
        SELECT string_agg(format('DROP INDEX %s', indexrelid::regclass), ';') FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indrelid IN (SELECT to_regclass(named ->> 'table_name') FROM jsonb_array_elements(nullif(payload -> 'named_objects', 'null')) AS named)
          AND payload -> 'objects' ? (pg_identify_object('pg_class'::regclass, indrelid, 0)).identity AND age(pg_index.xmin) <= 0
          AND NOT payload -> 'named_objects' @> jsonb_build_array(jsonb_build_object('kind', 'index', 'object_name', relname))), '');
END $function$;

-- Returns the second index of a REINDEX CONCURRENTLY that is running or was interrupted. A rewrite can have made it valid.
CREATE OR REPLACE FUNCTION lagproof.list_leftover_indexes(pending_oid oid)
RETURNS SETOF regclass LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT indexrelid::regclass
    FROM lagproof.pending_index JOIN pg_index ON indrelid = table_oid JOIN pg_class ON oid = indexrelid,
        substring(relname FROM '^(.*)_cc(?:new|old)[0-9]*$') AS prefix
    WHERE index_oid = pending_oid AND NOT relispartition AND relname <> started_name
      -- PostgreSQL shortens the prefix so that the name fits.
      AND (prefix = started_name OR octet_length(relname) >= 60 AND starts_with(started_name, prefix))
$function$;

-- Validates the partitioned indexes of a tree whose partitions all have a valid index by now. Attaching one of those again does so.
CREATE OR REPLACE FUNCTION lagproof.validate_partitioned_indexes(root_oid oid)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $function$
BEGIN
    EXECUTE coalesce((
        SELECT string_agg(format('ALTER INDEX %s ATTACH PARTITION %s', indexrelid::regclass, children[1]::regclass), ';')
        FROM pg_partition_tree(root_oid) JOIN pg_index AS parent ON indrelid = relid AND NOT isleaf AND NOT indisvalid, LATERAL (
            -- The statement locks that child exclusively, so another attempt takes another one.
            SELECT array_agg(inhrelid ORDER BY random()) FROM pg_inherits JOIN pg_index AS child ON child.indexrelid = inhrelid
            WHERE inhparent = parent.indexrelid AND child.indisvalid) AS valid (children)
        WHERE cardinality(children) = (SELECT count(*) FROM pg_inherits WHERE inhparent = relid)), '');
END $function$;
