-- DDL acts on the latest catalog, but under REPEATABLE READ and SERIALIZABLE the queries of a trigger read the catalog
-- as of the transaction's snapshot. These functions fail a statement where the difference would matter.

CREATE OR REPLACE FUNCTION lagproof.has_transaction_snapshot()
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
$function$;

CREATE OR REPLACE FUNCTION lagproof.raise_outdated_snapshot(object_description text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    RAISE serialization_failure USING
        MESSAGE = format('lagproof cannot replicate this statement: %s was created or changed after the transaction''s snapshot', object_description),
        HINT = 'Retry the transaction, or run it at isolation level READ COMMITTED.';
END $function$;

CREATE OR REPLACE FUNCTION lagproof.refuse_ddl(command_tag text, reason text, remedy text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    RAISE feature_not_supported USING MESSAGE = format('lagproof cannot replicate this %s: %s', command_tag, reason), HINT = remedy;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.require_read_committed(command_tag text, reason text)
RETURNS void LANGUAGE sql AS $function$
    SELECT lagproof.refuse_ddl(command_tag, format('%s, and the transaction''s snapshot can be outdated', reason),
        'Run the statement at isolation level READ COMMITTED.')
    WHERE lagproof.has_transaction_snapshot()
$function$;

-- Fails unless the snapshot shows exactly one version of each relation that exists. It shows two after both this
-- transaction and a later one have updated the row. The output function of regclass reads the latest catalog.
CREATE OR REPLACE FUNCTION lagproof.check_snapshot_has_relations(relation_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF lagproof.has_transaction_snapshot() THEN
        PERFORM lagproof.raise_outdated_snapshot(format('relation %s', relation_oid::regclass)) FROM unnest(relation_oids) AS relation_oid
        WHERE relation_oid::regclass::text <> relation_oid::text AND (SELECT count(*) FROM pg_class WHERE oid = relation_oid) <> 1;
    END IF;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.check_snapshot(author name)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF lagproof.has_transaction_snapshot() THEN
        PERFORM lagproof.raise_outdated_snapshot('the installation of lagproof')
        WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = 'lagproof.capture_ddl'::regproc);
        PERFORM lagproof.raise_outdated_snapshot(format('role %I', author)) WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = author);
        PERFORM lagproof.check_snapshot_has_relations(lagproof.list_locked_relations());
    END IF;
END $function$;

-- Records that the transaction has altered the tables. If another one has done so since its snapshot, PostgreSQL raises a
-- serialization failure. It waits only for a concurrent CREATE UNIQUE INDEX, because other DDL locks on one table conflict.
CREATE OR REPLACE FUNCTION lagproof.record_alterations(table_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    INSERT INTO lagproof.last_alteration SELECT DISTINCT unnest(table_oids), pg_current_xact_id()
    ON CONFLICT (table_oid) DO UPDATE SET transaction_id = excluded.transaction_id WHERE last_alteration.transaction_id <> excluded.transaction_id;
END $function$;

-- Returns the roles that a statement may name. to_regrole also finds one that is newer than the snapshot.
CREATE OR REPLACE FUNCTION lagproof.list_mentioned_roles(statement text)
RETURNS SETOF name LANGUAGE sql STABLE AS $function$
    SELECT rolname FROM pg_roles WHERE lagproof.mentions_name(statement, rolname)
    UNION
    SELECT role_name FROM regexp_matches(statement, '((?:"[^"]+")+)|([\w$]+)', 'g') AS word,
        CAST(coalesce(replace(substring(word[1] FROM '^"(.*)"$'), '""', '"'), lower(word[2])) AS name) AS role_name
    WHERE lagproof.has_transaction_snapshot() AND to_regrole(quote_ident(role_name)) IS NOT NULL
$function$;
