-- Marks the constraint of a captured VALIDATE CONSTRAINT as valid, so that the statement reads no rows while the log waits. The
-- primary has checked the same rows at this position. A copy that is known to have other rows, a small table, a role that is no
-- superuser, and a foreign key that involves partitions still get the scan. See journal/decisions/validate-constraint.md.
CREATE OR REPLACE FUNCTION lagproof.adopt_validation(payload jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    min_size CONSTANT bigint := pg_size_bytes('32MB');
    validated pg_constraint;
    table_oids oid[];
BEGIN
    IF NOT current_setting('is_superuser')::boolean OR jsonb_array_length(payload -> 'objects') <> 1
        OR NOT EXISTS (SELECT FROM lagproof.position WHERE state = 'streaming')
        OR EXISTS (SELECT FROM lagproof.deviation) OR EXISTS (SELECT FROM lagproof.ddl_failure) THEN
        RETURN;
    END IF;
    WITH token AS (
        SELECT *, lag(keyword) OVER ordered AS previous, lag(keyword, 2) OVER ordered AS second_previous
        FROM lagproof.list_tokens(payload ->> 'statement', (payload #>> '{settings,standard_conforming_strings}')::boolean)
        WINDOW ordered AS (ORDER BY token_index))
    SELECT pg_constraint.* INTO validated FROM token
    JOIN pg_constraint ON conrelid = to_regclass(payload #>> '{objects,0}') AND conname = identifier::name
    WHERE (second_previous, previous) = ('VALIDATE', 'CONSTRAINT') AND NOT convalidated AND contype IN ('c', 'f')
      AND NOT EXISTS (SELECT FROM token WHERE action_index > 0 OR keyword IN ('RENAME', 'DROP'));
    IF NOT FOUND OR validated.conparentid <> 0 OR EXISTS (SELECT FROM pg_constraint WHERE conparentid = validated.oid) THEN
        RETURN;
    END IF;
    WITH RECURSIVE descendant (table_oid) AS (
        VALUES (validated.conrelid)
        UNION
        SELECT inhrelid FROM pg_inherits JOIN descendant ON inhparent = table_oid WHERE NOT validated.connoinherit AND validated.contype = 'c')
    SELECT array_agg(table_oid) INTO table_oids FROM descendant HAVING sum(pg_relation_size(table_oid)) >= min_size;
    IF FOUND THEN
        EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', validated.conrelid::regclass);
        UPDATE pg_constraint SET convalidated = true WHERE conrelid = ANY (table_oids) AND conname = validated.conname;
        -- Invalidates the cached definitions of the tables in every session.
        UPDATE pg_class SET relchecks = relchecks WHERE oid = ANY (table_oids);
    END IF;
END $function$;
