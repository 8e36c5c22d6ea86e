-- Edits the text of a statement, token by token, so that literals and comments stay as they are.

-- Returns the tokens of a statement, numbered from 1. keyword is the result of read_token. identifier is the name that the
-- token denotes if it is one. source is its text with the preceding white space and comments. depth counts the enclosing
-- parentheses, brackets and CASE expressions. action_index counts the commas at depth 0, up to and including the token.
CREATE OR REPLACE FUNCTION lagproof.list_tokens(statement text, has_standard_strings boolean)
RETURNS TABLE (token_index integer, keyword text, identifier text, source text, depth integer, action_index integer)
LANGUAGE plpgsql STABLE AS $function$
DECLARE
    script bytea := convert_to(statement, getdatabaseencoding());
    lexeme record;
    source_offset integer := 0;
    token_offset integer;
    end_offset integer := 0;
    token_text text;
    is_label boolean;
BEGIN
    SELECT 0, '', 0, 0 INTO token_index, keyword, depth, action_index;
    WHILE end_offset < length(script) LOOP
        token_offset := end_offset;
        lexeme := lagproof.read_token(script, end_offset, has_standard_strings);
        end_offset := lexeme.end_offset;
        CONTINUE WHEN lexeme.token IS NULL;
        -- read_token ends a literal or a quoted identifier at a doubled quote.
        WHILE lexeme.token = '?' AND substr(script, end_offset, 2) IN ('""', '''''') LOOP
            end_offset := (lagproof.read_token(script, end_offset, has_standard_strings)).end_offset;
        END LOOP;
        token_text := convert_from(substr(script, token_offset + 1, end_offset - token_offset), getdatabaseencoding());
        source := convert_from(substr(script, source_offset + 1, end_offset - source_offset), getdatabaseencoding());
        identifier := CASE WHEN starts_with(token_text, '"') THEN (parse_ident(token_text))[1] ELSE lower(token_text COLLATE "C") END;
        is_label := keyword IN ('.', 'AS');
        keyword := lexeme.token;
        source_offset := end_offset;
        token_index := token_index + 1;
        depth := depth - (keyword IN (')', ']') OR (keyword = 'END' AND NOT is_label))::integer;
        action_index := action_index + (keyword = ',' AND depth = 0)::integer;
        RETURN NEXT;
        depth := depth + (keyword IN ('(', '[') OR (keyword = 'CASE' AND NOT is_label))::integer;
    END LOOP;
END $function$;

-- Returns a statement without its tablespace clauses, or NULL if it only moves relations between tablespaces.
CREATE OR REPLACE FUNCTION lagproof.remove_tablespaces(statement text, has_standard_strings boolean)
RETURNS text LANGUAGE sql STABLE AS $function$
    WITH token AS (
        SELECT *, lag(keyword, 2) OVER ordered AS second_previous, lag(keyword) OVER ordered AS previous,
            lead(identifier) OVER ordered AS next_identifier, lead(keyword, 2) OVER ordered AS second_next
        FROM lagproof.list_tokens(statement, has_standard_strings) WINDOW ordered AS (ORDER BY token_index)
    ), clause AS (
        -- An action of ALTER TABLE is removed with one adjacent comma.
        SELECT previous = 'SET' AND action_index = 0 AND second_next IS DISTINCT FROM ',' AS is_only_action,
            token_index - CASE WHEN previous = 'SET' THEN 1 + sign(action_index) WHEN (second_previous, previous) = ('USING', 'INDEX') THEN 2 ELSE 0 END
                AS first_index,
            token_index + CASE WHEN previous = 'SET' AND action_index = 0 THEN 2 ELSE 1 END AS last_index
        FROM token WHERE keyword = 'TABLESPACE' AND next_identifier IN (SELECT spcname FROM pg_tablespace)
    )
    SELECT string_agg(CASE WHEN EXISTS (SELECT FROM clause WHERE token_index BETWEEN first_index AND last_index) THEN ' ' ELSE source END, ''
        ORDER BY token_index)
    FROM token WHERE NOT EXISTS (SELECT FROM clause WHERE is_only_action)
$function$;

-- Replaces each clause of CREATE or ALTER FUNCTION that sets or resets the parameter "role" by one without effect, or returns
-- NULL if there is none. PostgreSQL rejects such a clause in the SECURITY DEFINER function that replays a statement.
CREATE OR REPLACE FUNCTION lagproof.remove_role_clauses(statement text, has_standard_strings boolean)
RETURNS text LANGUAGE sql STABLE AS $function$
    WITH token AS (
        SELECT *, lead(identifier) OVER ordered AS next_identifier, lead(keyword, 2) OVER ordered AS second_next,
            bool_or(keyword IN ('ATOMIC', 'RETURN') AND depth = 0) OVER ordered AS is_in_body
        FROM lagproof.list_tokens(statement, has_standard_strings) WINDOW ordered AS (ORDER BY token_index)
    ), clause AS (
        SELECT token_index AS first_index,
            token_index + CASE WHEN keyword = 'RESET' THEN 1 WHEN second_next IN ('=', 'TO', 'FROM') THEN 3 ELSE 2 END AS last_index
        FROM token WHERE keyword IN ('SET', 'RESET') AND next_identifier = 'role' AND depth = 0 AND NOT is_in_body
    )
    SELECT string_agg(CASE WHEN first_index IS NULL THEN source WHEN token_index = first_index THEN ' RESET debug_pretty_print ' END, ''
        ORDER BY token_index)
    FROM token LEFT JOIN clause ON token_index BETWEEN first_index AND last_index WHERE EXISTS (TABLE clause)
$function$;

-- Replaces SESSION_USER by the role's name where it specifies a role, but not in an expression.
CREATE OR REPLACE FUNCTION lagproof.substitute_session_user(command_tag text, statement text, has_standard_strings boolean)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT string_agg(CASE WHEN keyword = 'SESSION_USER' AND depth = 0 AND (
            command_tag ~ '^(GRANT|REVOKE|DROP OWNED|ALTER DEFAULT PRIVILEGES)$| (POLICY|USER MAPPING)$'
            OR previous = 'AUTHORIZATION' OR (second_previous, previous) = ('OWNER', 'TO'))
        THEN ' ' || quote_ident(session_user) || ' ' ELSE source END, '' ORDER BY token_index)
    FROM (
        SELECT *, lag(keyword, 2) OVER ordered AS second_previous, lag(keyword) OVER ordered AS previous
        FROM lagproof.list_tokens(statement, has_standard_strings) WINDOW ordered AS (ORDER BY token_index)) AS token
$function$;

-- Makes each ADD COLUMN of an ALTER TABLE give the existing rows the primary's value, in constant time: it adds the column with
-- that value as its default, and a further action sets the original default. value_texts maps column names to values.
CREATE OR REPLACE FUNCTION lagproof.substitute_defaults(statement text, has_standard_strings boolean, value_texts jsonb)
RETURNS text LANGUAGE plpgsql STABLE AS $function$
DECLARE
    action record;
    edited text := '';
    name_index integer;
    default_index integer;
    end_index integer;
BEGIN
    FOR action IN
        SELECT array_agg(CASE WHEN depth = 0 THEN keyword ELSE '' END ORDER BY token_index) AS keywords,
            array_agg(identifier ORDER BY token_index) AS identifiers, array_agg(source ORDER BY token_index) AS sources
        FROM lagproof.list_tokens(statement, has_standard_strings) GROUP BY action_index ORDER BY action_index
    LOOP
        name_index := array_position(action.keywords, 'ADD') + 1;
        name_index := name_index + (action.keywords[name_index] = 'COLUMN')::integer;
        name_index := name_index + 3 * (action.keywords[name_index:name_index + 1] = '{IF,NOT}')::integer;
        default_index := min(found_index) FROM unnest(array_positions(action.keywords, 'DEFAULT')) AS found_index
        WHERE action.keywords[found_index - 1] NOT IN ('BY', 'SET', 'STORAGE', 'COMPRESSION') AND value_texts ? action.identifiers[name_index];
        IF default_index IS NULL THEN
            edited := edited || array_to_string(action.sources, '');
            CONTINUE;
        END IF;
        -- The expression ends before the column's next constraint.
        end_index := coalesce(min(next_index) - 1, cardinality(action.keywords))
        FROM generate_series(default_index + 2, cardinality(action.keywords)) AS next_index
        WHERE CASE action.keywords[next_index]
            WHEN 'NOT' THEN action.keywords[next_index - 1] <> 'IS'
            WHEN 'NULL' THEN action.keywords[next_index - 1] !~ '^([-+*/<>=~!@#%^&|`]|FROM)$'
            ELSE action.keywords[next_index] IN ('CONSTRAINT', 'CHECK', 'UNIQUE', 'PRIMARY', 'REFERENCES', 'COLLATE') END;
        edited := edited || format('%s %L %s, ALTER COLUMN %I SET DEFAULT %s',
            array_to_string(action.sources[:default_index], ''), value_texts ->> action.identifiers[name_index],
            array_to_string(action.sources[end_index + 1:], ''), action.identifiers[name_index],
            array_to_string(action.sources[default_index + 1:end_index], ''));
    END LOOP;
    RETURN edited;
END $function$;

-- Replaces the bound of each list or range partition, which can be an expression such as now(), by the primary's values.
CREATE OR REPLACE FUNCTION lagproof.substitute_partition_bound(command_tag text, statement text, has_standard_strings boolean)
RETURNS text LANGUAGE plpgsql AS $function$
DECLARE
    bounds text[] := lagproof.list_partition_bounds(lagproof.find_attached_partition(jsonb_build_object('tag', command_tag, 'statement', statement,
        'settings', jsonb_build_object('standard_conforming_strings', has_standard_strings))), has_standard_strings);
BEGIN
    IF bounds IS NULL THEN
        RETURN statement;
    END IF;
    RETURN (
        WITH token AS (
            SELECT *, lead(keyword) OVER ordered AS following, lead(keyword, 2) OVER ordered AS second_next
            FROM lagproof.list_tokens(statement, has_standard_strings) WINDOW ordered AS (ORDER BY token_index)
        ), clause AS MATERIALIZED (
            SELECT token_index AS first_index, (
                SELECT token_index FROM token WHERE token_index > opening.token_index AND keyword = ')' AND depth = 0
                ORDER BY token_index LIMIT 1 OFFSET (opening.second_next = 'FROM')::integer) AS last_index,
                bounds[row_number() OVER (ORDER BY token_index)] AS bound, count(*) OVER () AS clause_count
            FROM token AS opening WHERE (keyword, following, depth) = ('FOR', 'VALUES', 0) AND second_next IN ('IN', 'FROM'))
        SELECT string_agg(CASE WHEN bound IS NULL THEN source WHEN token_index = first_index THEN ' ' || bound END, '' ORDER BY token_index)
        FROM token LEFT JOIN clause ON token_index BETWEEN first_index AND last_index AND clause_count = cardinality(bounds)
            -- With array_nulls = off, no literal denotes a NULL element.
            AND (current_setting('array_nulls')::boolean OR bound !~ '[{].*NULL'));
END $function$;
