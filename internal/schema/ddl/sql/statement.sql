-- Finds the text of the DDL statement that fired an event trigger. PostgreSQL supplies only the
-- client's whole query string, so these functions split it with the lexical rules that psql uses.
-- Scripts are bytea because byte offsets have constant-time access. Offsets start at 0.

-- Returns the offset after the first occurrence of delimiter at or after start_offset, or the
-- length of script if there is none.
CREATE OR REPLACE FUNCTION lagproof.skip_past(script bytea, start_offset integer, delimiter bytea)
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $function$
DECLARE
    window_size bigint := 256;
    match_position integer;
BEGIN
    LOOP
        window_size := least(window_size, length(script) - start_offset);
        match_position := position(delimiter IN substr(script, start_offset + 1, window_size::integer));
        IF match_position > 0 THEN
            RETURN start_offset + match_position - 1 + length(delimiter);
        ELSIF start_offset + window_size = length(script) THEN
            RETURN length(script);
        END IF;
        window_size := window_size * 4;
    END LOOP;
END $function$;

-- Returns the offset after the string literal with backslash escapes whose content begins at
-- current_offset.
CREATE OR REPLACE FUNCTION lagproof.skip_escape_string(script bytea, current_offset integer)
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $function$
BEGIN
    WHILE current_offset < length(script) LOOP
        IF get_byte(script, current_offset) = ascii('\') OR substr(script, current_offset + 1, 2) = '''''' THEN
            current_offset := current_offset + 2;
        ELSIF get_byte(script, current_offset) = ascii('''') THEN
            RETURN current_offset + 1;
        ELSE
            current_offset := current_offset + 1;
        END IF;
    END LOOP;
    RETURN length(script);
END $function$;

-- Returns the offset after the possibly nested block comment that begins at current_offset.
CREATE OR REPLACE FUNCTION lagproof.skip_block_comment(script bytea, current_offset integer)
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $function$
DECLARE
    depth integer := 0;
    depth_change integer;
BEGIN
    LOOP
        depth_change := CASE substr(script, current_offset + 1, 2) WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
        depth := depth + depth_change;
        current_offset := current_offset + 1 + abs(depth_change);
        EXIT WHEN depth = 0 OR current_offset >= length(script);
    END LOOP;
    RETURN current_offset;
END $function$;

-- Reads the token at start_offset. token is NULL for white space and comments, "?" for a literal or
-- a quoted identifier, and otherwise the upper-case word or the punctuation character.
CREATE OR REPLACE FUNCTION lagproof.read_token(
    script bytea, start_offset integer, has_standard_strings boolean, OUT token text, OUT end_offset integer)
LANGUAGE plpgsql IMMUTABLE AS $function$
DECLARE
    -- In this encoding a byte above 127, which PostgreSQL treats as a letter, is \ooo.
    prefix text COLLATE "C" := encode(substr(script, start_offset + 1, 128), 'escape');
    matched text COLLATE "C" := (regexp_match(prefix,
        '^(?:\s+|--|/\*|[eE]''|\$(?!\d)(?:\w|\\\d{3})*\$|(?:\w|\\\d{3})(?:[\w$]|\\\d{3})*|\\\\|.)'))[1];
    matched_bytes bytea := decode(matched, 'escape');
BEGIN
    end_offset := start_offset + length(matched_bytes);
    IF matched = '--' THEN
        end_offset := lagproof.skip_past(script, end_offset, '\x0a');
    ELSIF matched = '/*' THEN
        end_offset := lagproof.skip_block_comment(script, start_offset);
    ELSIF matched IN ('e''', 'E''') OR (matched = '''' AND NOT has_standard_strings) THEN
        token := '?';
        end_offset := lagproof.skip_escape_string(script, end_offset);
    ELSIF matched IN ('''', '"') OR matched LIKE '$%$' THEN
        token := '?';
        end_offset := lagproof.skip_past(script, end_offset, matched_bytes);
    ELSIF ascii(matched) > ascii(' ') THEN
        token := upper(matched);
    END IF;
END $function$;

-- Reads the statement that begins at start_offset. keywords holds its first tokens outside
-- parentheses, each followed by a space. statement is its text in the form that can run inside a
-- transaction block, that is, without CONCURRENTLY or FINALIZE.
CREATE OR REPLACE FUNCTION lagproof.read_statement(
    script bytea, start_offset integer, has_standard_strings boolean,
    OUT statement text, OUT keywords text, OUT end_offset integer)
LANGUAGE plpgsql STABLE AS $function$
DECLARE
    lexeme record;
    parenthesis_depth integer := 0;
    block_depth integer := 0;
    previous_token text;
    statement_end_offset integer := start_offset;
BEGIN
    keywords := '';
    end_offset := start_offset;
    WHILE end_offset < length(script) LOOP
        lexeme := lagproof.read_token(script, end_offset, has_standard_strings);
        IF keywords = '' THEN
            start_offset := end_offset;
        END IF;
        IF (lexeme.token = 'CONCURRENTLY' AND keywords ~ '^(CREATE (UNIQUE )?INDEX|DROP INDEX) $')
            OR (lexeme.token IN ('CONCURRENTLY', 'FINALIZE') AND keywords ~ '^ALTER TABLE .* DETACH PARTITION .*[^.] $') THEN
            script := overlay(script PLACING repeat(' ', length(lexeme.token))::bytea FROM end_offset + 1);
        END IF;
        end_offset := lexeme.end_offset;
        CONTINUE WHEN lexeme.token IS NULL;
        EXIT WHEN lexeme.token = ';' AND parenthesis_depth = 0 AND block_depth = 0;

        IF parenthesis_depth = 0 AND length(keywords) < 1000 THEN
            keywords := keywords || lexeme.token || ' ';
        END IF;
        parenthesis_depth := parenthesis_depth + CASE lexeme.token WHEN '(' THEN 1 WHEN ')' THEN -1 ELSE 0 END;
        IF block_depth > 0 AND previous_token NOT IN ('.', 'AS') THEN
            block_depth := block_depth + CASE lexeme.token WHEN 'CASE' THEN 1 WHEN 'END' THEN -1 ELSE 0 END;
        ELSIF lexeme.token = 'ATOMIC' AND previous_token = 'BEGIN' AND keywords ~ '^CREATE (OR REPLACE )?(FUNCTION|PROCEDURE) ' THEN
            block_depth := 1;
        END IF;
        previous_token := lexeme.token;
        statement_end_offset := end_offset;
    END LOOP;
    statement := convert_from(substr(script, start_offset + 1, greatest(statement_end_offset - start_offset, 0)), getdatabaseencoding());
END $function$;

-- Reports whether a statement with these keywords fires the capture trigger. Statements on objects
-- that belong to the whole server do not.
CREATE OR REPLACE FUNCTION lagproof.is_captured_statement(keywords text)
RETURNS boolean LANGUAGE sql IMMUTABLE AS $function$
    SELECT CASE WHEN keywords ~ '^(GRANT|REVOKE) '
        THEN keywords ~ ' ON ' AND keywords !~ ' ON (DATABASE|TABLESPACE|PARAMETER) (?!(TO|FROM|[.,]) )'
        ELSE keywords ~ '^(CREATE|ALTER|DROP|COMMENT|SECURITY|REFRESH|IMPORT) '
            AND keywords !~ ('^(CREATE|ALTER|DROP|COMMENT ON|SECURITY LABEL( FOR \S+)? ON) '
                || '(ROLE|GROUP|USER(?! MAPPING (IF|FOR) )|DATABASE|TABLESPACE|SYSTEM|EVENT TRIGGER) ')
    END
$function$;

-- Returns the first statement at or after start_offset that fires the capture trigger. All results
-- are NULL if there is none.
CREATE OR REPLACE FUNCTION lagproof.read_captured_statement(
    script bytea, start_offset integer, has_standard_strings boolean,
    OUT statement text, OUT keywords text, OUT end_offset integer)
LANGUAGE plpgsql STABLE AS $function$
BEGIN
    WHILE start_offset < length(script) LOOP
        SELECT * INTO statement, keywords, end_offset FROM lagproof.read_statement(script, start_offset, has_standard_strings);
        IF lagproof.is_captured_statement(keywords) THEN
            RETURN;
        END IF;
        start_offset := end_offset;
    END LOOP;
    SELECT NULL, NULL, NULL INTO statement, keywords, end_offset;
END $function$;

-- Returns the next DDL statement of the client's query string, or NULL if it does not correspond to
-- command_tag. It must be called exactly once for each such statement of a multi-statement string.
CREATE OR REPLACE FUNCTION lagproof.consume_client_statement(command_tag text, has_standard_strings boolean)
RETURNS text LANGUAGE plpgsql AS $function$
DECLARE
    query_id bigint := (extract(epoch FROM statement_timestamp()) * 1000000)::bigint % (1::bigint << 32);
    cursor_value bigint;
    next_statement record;
BEGIN
    BEGIN
        cursor_value := currval('lagproof.statement_cursor');
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        cursor_value := 0;
    END;
    next_statement := lagproof.read_captured_statement(
        convert_to(current_query(), getdatabaseencoding()),
        CASE WHEN cursor_value >> 31 = query_id THEN cursor_value % (1::bigint << 31) ELSE 0 END::integer,
        has_standard_strings);
    PERFORM setval('lagproof.statement_cursor', (query_id << 31) + next_statement.end_offset);
    RETURN CASE WHEN split_part(next_statement.keywords, ' ', 1) = split_part(command_tag, ' ', 1) THEN next_statement.statement END;
END $function$;

-- Returns the statement that a PL/pgSQL function or DO block is executing, taken from the
-- PG_CONTEXT of the trigger function. The result is NULL for other languages, and for an EXECUTE
-- string in which more than one statement corresponds to command_tag.
CREATE OR REPLACE FUNCTION lagproof.find_nested_statement(call_stack text, command_tag text, has_standard_strings boolean)
RETURNS text LANGUAGE plpgsql STABLE AS $function$
DECLARE
    script bytea := convert_to(
        substring(call_stack FROM '^[^\n]*?\nSQL statement "(.*?)"\nPL/pgSQL function '), getdatabaseencoding());
    candidate record := lagproof.read_captured_statement(script, 0, has_standard_strings);
    statements text[] := '{}';
    matching_statements text[] := '{}';
BEGIN
    WHILE candidate.statement IS NOT NULL LOOP
        statements := statements || candidate.statement;
        IF candidate.keywords ~ ('^' || replace(command_tag, ' ', ' (\S+ )*') || ' ') THEN
            matching_statements := matching_statements || candidate.statement;
        END IF;
        candidate := lagproof.read_captured_statement(script, candidate.end_offset, has_standard_strings);
    END LOOP;
    RETURN CASE WHEN cardinality(statements) = 1 THEN statements[1]
                WHEN cardinality(matching_statements) = 1 THEN matching_statements[1] END;
END $function$;

-- Returns the statement that nested_call_stack is executing or, if that is NULL, the only one of the client's query string.
CREATE OR REPLACE FUNCTION lagproof.find_statement(nested_call_stack text, command_tag text, has_standard_strings boolean)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT CASE WHEN nested_call_stack IS NOT NULL THEN lagproof.find_nested_statement(nested_call_stack, command_tag, has_standard_strings)
        ELSE (lagproof.read_captured_statement(convert_to(current_query(), getdatabaseencoding()), 0, has_standard_strings)).statement END
$function$;
