-- Rows that reach the replicas in markers, written by a session with unusual output settings.
CREATE TYPE pair AS (label text, numbers int[]);
CREATE TABLE payment (id int PRIMARY KEY, amount int, "odd, ""name""" text, doubled int GENERATED ALWAYS AS (amount * 2) STORED);
INSERT INTO payment SELECT n, n - 5, repeat(md5(n::text), 10) FROM generate_series(1, 2000) AS n;
ALTER TABLE payment ADD CHECK (amount > 0) NOT VALID;

-- changes
SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET extra_float_digits = -5; SET bytea_output = escape;
BEGIN ISOLATION LEVEL REPEATABLE READ;
DELETE FROM payment WHERE id = 7;
ALTER TABLE payment ADD token uuid NOT NULL DEFAULT gen_random_uuid();
UPDATE payment SET amount = 1 WHERE id = 1;
CREATE TABLE sample AS SELECT text_value, ROW(text_value, '{1,NULL}')::pair, now(), interval '-1 day 2 hours', random(), '\x00ff'::bytea,
    'payment'::regclass, true AS flag, 'a'::char(3) AS padded
FROM unnest(ARRAY[NULL, '', ' ', '"', '\', '(,)', E'é\n', repeat('long', 100000)]) AS text_value;
CREATE TABLE only_null AS SELECT NULL::int AS n FROM generate_series(1, 2);
CREATE TABLE no_columns AS SELECT FROM generate_series(1, 2);
COMMIT;
