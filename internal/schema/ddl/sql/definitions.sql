-- The text that the server prints for an expression depends on its version, and can change when that
-- text is parsed again. Two definitions are therefore compared after one server has parsed and printed both.

-- Returns a statement that creates a temporary function with the arguments and the SQL-standard body of another.
CREATE OR REPLACE FUNCTION lagproof.describe_function(function_oid oid)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT format('CREATE %s pg_temp.%I(%s) %s %s', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, proname,
        pg_get_function_arguments(oid), 'RETURNS ' || pg_get_function_result(oid), pg_get_function_sqlbody(oid))
    FROM pg_proc WHERE oid = function_oid
$function$;

-- Returns a query, a CREATE RULE statement or a result of describe_function as this server prints it, or NULL if it
-- is invalid here. It changes nothing.
CREATE OR REPLACE FUNCTION lagproof.normalize_definition(definition text)
RETURNS text LANGUAGE plpgsql SET lock_timeout = '1s' SET quote_all_identifiers = on AS $function$
DECLARE
    normalized text;
BEGIN
    IF starts_with(definition, 'CREATE RULE ') THEN
        EXECUTE 'CREATE OR REPLACE ' || substr(definition, length('CREATE ') + 1);
        -- pg_get_ruledef has printed the definition with quote_all_identifiers.
        normalized := pg_get_ruledef(oid)
        FROM pg_rewrite, regexp_match(definition, '^CREATE RULE ((?:"[^"]*")+) AS\s+ON \w+ TO ((?:"[^"]*"\.?)+)') AS names
        WHERE quote_ident(rulename) = names[1] AND ev_class = names[2]::regclass;
    ELSIF starts_with(definition, 'CREATE ') THEN
        EXECUTE definition;
        normalized := lagproof.describe_function(max(oid)) FROM pg_proc WHERE pronamespace = pg_my_temp_schema();
    ELSE
        EXECUTE 'CREATE TEMPORARY VIEW lagproof_definition AS ' || definition;
        normalized := rtrim(pg_get_viewdef('pg_temp.lagproof_definition'::regclass), ';');
    END IF;
    RAISE 'roll back the block';
EXCEPTION WHEN raise_exception OR syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR invalid_schema_name THEN
    RETURN normalized;
END $function$;

-- The second round removes the column aliases that the first one can add.
CREATE OR REPLACE FUNCTION lagproof.is_same_definition(own_definition text, other_definition text)
RETURNS boolean LANGUAGE plpgsql STRICT AS $function$
BEGIN
    FOR round IN 1..2 LOOP
        other_definition := lagproof.normalize_definition(other_definition);
        EXIT WHEN own_definition = other_definition;
        own_definition := lagproof.normalize_definition(own_definition);
        EXIT WHEN own_definition = other_definition;
    END LOOP;
    RETURN coalesce(own_definition = other_definition, false);
END $function$;
