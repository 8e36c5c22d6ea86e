-- Tables whose old keys and rows a log store must decode from the WAL, and whose constraints the order of a fill can violate.
CREATE EXTENSION btree_gist;
CREATE TYPE tier AS ENUM ('', 'gold', 'it''s, "odd"');
CREATE DOMAIN money_amount AS numeric;
CREATE FUNCTION choose_value(VARIADIC choices anycompatiblearray) RETURNS anycompatible LANGUAGE sql
AS 'SELECT choices[1 + floor(random() * cardinality(choices))::integer]';
CREATE TABLE odd_row (
    flag boolean DEFAULT random() < 0.5,
    amount money_amount DEFAULT choose_value(0, 0.000, -1.50, 1e-70, 1e300, 'NaN', round(random()::numeric * 1e9, 7), -9999.00001),
    obsolete text DEFAULT 'dropped',
    small smallint DEFAULT choose_value(-32768, 0, 7),
    label text DEFAULT choose_value('', ' ', E'\\N', E'a\tb\nc', 'é€𝄞', repeat('x', 126), repeat('y', 127), md5(random()::text)),
    stamp timestamptz DEFAULT choose_value('infinity', '-infinity', '0044-03-15 12:00 BC', '12345-01-01 00:00:00.1', clock_timestamp()),
    code char(3) DEFAULT choose_value('', 'a', 'abc'),
    day date DEFAULT choose_value('infinity', '0001-12-31 BC', '1999-12-31', current_date),
    tier tier DEFAULT choose_value(VARIADIC enum_range(NULL::tier)),
    bytes bytea DEFAULT choose_value('', '\x00ff5c'::bytea),
    hour time DEFAULT choose_value('24:00', '00:00:00.000001', localtime),
    revision bigint DEFAULT 0
);
CREATE TABLE odd_key (LIKE odd_row INCLUDING DEFAULTS, PRIMARY KEY (tier, hour, bytes, day, code, stamp, label, small, amount, flag));
INSERT INTO odd_row (revision) SELECT 0 FROM generate_series(1, 200);
INSERT INTO odd_row (amount, label, day) SELECT NULL, NULL, NULL FROM generate_series(1, 50);
INSERT INTO odd_key (revision) SELECT 0 FROM generate_series(1, 400) ON CONFLICT DO NOTHING;
ALTER TABLE odd_row DROP obsolete, ADD added text DEFAULT '', ADD total bigint DEFAULT 5, ADD absent integer;
ALTER TABLE odd_key DROP obsolete, ADD doubled bigint GENERATED ALWAYS AS (2 * revision) STORED;
CREATE TABLE booking (id integer PRIMARY KEY, dock integer, hours int4range, EXCLUDE USING gist (dock WITH =, hours WITH &&));
INSERT INTO booking SELECT n, n, '[1,5)' FROM generate_series(1, 100) AS n;
CREATE TABLE queue (ordinal integer PRIMARY KEY DEFERRABLE, name text);
INSERT INTO queue SELECT n, n FROM generate_series(1, 50) AS n;
CREATE TABLE counter (id integer PRIMARY KEY, total bigint);
CREATE TABLE tally (id integer PRIMARY KEY);
