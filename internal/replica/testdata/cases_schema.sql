-- One table, or group of tables, for each kind of replication fault. cases_changes.sql modifies them.
CREATE EXTENSION citext;
CREATE EXTENSION ltree;

-- Key order that only the server knows.
CREATE TYPE priority AS ENUM ('urgent', 'bulk');
ALTER TYPE priority ADD VALUE 'express' AFTER 'urgent';
CREATE TABLE lane (number int, remark text, depot text COLLATE "und-x-icu", priority priority, PRIMARY KEY (priority, depot, number) INCLUDE (remark));
INSERT INTO lane SELECT n, NULL, depot, priority
FROM generate_series(-40, 40) AS n, unnest('{"",Ö,o,O,2,11}'::text[]) AS depot, unnest('{urgent,bulk}'::priority[]) AS priority;

-- Keys that are equal although their text differs, and keys of uncommon types.
CREATE TABLE alias (name citext, weight numeric, hits int, scan text, PRIMARY KEY (name, weight));
ALTER TABLE alias ALTER scan SET STORAGE EXTERNAL;
INSERT INTO alias VALUES ('dock', 1.0, 0, repeat('x', 5000)), ('yard', 2, 0, NULL);
CREATE TYPE coordinate AS (x int, label text);
CREATE DOMAIN tag_list AS text[];
CREATE TABLE uncommon_key (path ltree, steps int[], origin coordinate, tags tag_list, code char(4), hits int, PRIMARY KEY (path, steps, origin, tags, code));
INSERT INTO uncommon_key SELECT ('a.b' || n)::ltree, ARRAY[n], (n, 'p q')::coordinate, '{t}', 'c', 0 FROM generate_series(1, 200) AS n;
CREATE TABLE long_key (id text PRIMARY KEY, hits int);
ALTER TABLE long_key ALTER id SET STORAGE EXTERNAL;
INSERT INTO long_key VALUES (repeat('k', 2400), 0), (repeat('l', 2400), 0);
CREATE TABLE index_identity (id int PRIMARY KEY, code text NOT NULL UNIQUE);
ALTER TABLE index_identity REPLICA IDENTITY USING INDEX index_identity_code_key;
INSERT INTO index_identity SELECT n, 'c' || n FROM generate_series(1, 900) AS n;

-- Columns that cannot be written.
CREATE TABLE charge (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, unused int, amount int, doubled int GENERATED ALWAYS AS (2 * amount) STORED,
    revision int GENERATED ALWAYS AS IDENTITY, scan text);
ALTER TABLE charge DROP unused, ALTER scan SET STORAGE EXTERNAL;
INSERT INTO charge (amount, scan) SELECT n, repeat(n::text, 3000) FROM generate_series(1, 9) AS n;

-- Values that a client-side type would alter. Only the first table qualifies for binary COPY.
CREATE TABLE scalar_value (id int PRIMARY KEY, ratio float8, amount numeric, day date, moment timestamptz, raw json, parsed jsonb, note text, data bytea);
INSERT INTO scalar_value VALUES
    (1, '-0', 1.500, '0044-03-15 BC', '-infinity', '{"b":1,  "b":2}', '{"n": 123456789012345678901234.10}', E'a\tb\r\n\\.\n', '\x005c'),
    (2, 'NaN', 'NaN', 'infinity', '20000-01-01', 'null', 'null', '\N', ''),
    (3, 0.1::float8 + 0.2, 1e-70, NULL, NULL, '"\u0000"', '"null"', '', NULL);
CREATE TABLE structured_value (id int PRIMARY KEY, grid int[], words text[], span interval, shapes box[], origin coordinate, flags bit(3), price money, document xml, letter "char", target regclass, address inet);
INSERT INTO structured_value VALUES
    (1, '[0:1][3:3]={{1},{NULL}}', '{NULL,"NULL","a\\b"}', '-1 mon +2 days', '{(1,1),(0,0);(2,2),(1,1)}', '(,)', '101', 1.5, 'a<b/>', 'x', 'lane', '10.0.0.1'),
    (2, '{}', NULL, '100 hours', NULL, NULL, NULL, NULL, NULL, '', NULL, '10.0.0.0/8');

-- Partitions and inheritance, with another column order in the child.
CREATE TABLE parcel (id int, region int, sender text, recipient text, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
CREATE TABLE parcel_other PARTITION OF parcel DEFAULT;
CREATE TABLE parcel_east (recipient text, sender text, region int NOT NULL, id int NOT NULL);
ALTER TABLE parcel ATTACH PARTITION parcel_east FOR VALUES IN (1);
INSERT INTO parcel SELECT n, n % 2, 's' || n, 'r' || n FROM generate_series(1, 300) AS n;
CREATE TABLE vehicle (id int PRIMARY KEY);
CREATE TABLE truck (axles int, PRIMARY KEY (id)) INHERITS (vehicle);
ALTER TABLE vehicle ADD plate text;
INSERT INTO vehicle VALUES (1, 'parent'), (2, 'parent');
INSERT INTO truck VALUES (1, 3, 'child'), (2, 4, 'child');

-- Names that need quoting or that generated statements use themselves.
CREATE SCHEMA "x.y";
CREATE TABLE "x.y"."it's ""%s"" \" ("order" int PRIMARY KEY, "$1 %d" text, input text, stored text, c0 text);
INSERT INTO "x.y"."it's ""%s"" \" VALUES (1, 'a'), (2, 'b');

-- Tables without a usable key.
CREATE TABLE reading (sensor int, detail json, scan text);
ALTER TABLE reading ALTER scan SET STORAGE EXTERNAL;
INSERT INTO reading SELECT nullif(n % 3, 0), CASE n % 3 WHEN 1 THEN '{}'::json END, CASE n % 3 WHEN 2 THEN repeat('s', 3000) END FROM generate_series(1, 18) AS n;
CREATE TABLE stop_order (rank int PRIMARY KEY DEFERRABLE, name text);
INSERT INTO stop_order SELECT n, 'stop' || n FROM generate_series(1, 10) AS n;
CREATE TABLE no_columns ();
INSERT INTO no_columns SELECT FROM generate_series(1, 3);

-- Unique and exclusion constraints that coalescing violates.
CREATE TABLE berth (id int PRIMARY KEY, code text UNIQUE, name text, hours int4range, EXCLUDE USING gist (hours WITH &&));
CREATE UNIQUE INDEX ON berth (lower(name)) WHERE id < 100;
INSERT INTO berth SELECT n, 'c' || n, 'N' || n, int4range(n, n + 1) FROM generate_series(1, 6) AS n;

-- Unchanged TOAST values, with and without the old row in the log.
CREATE TABLE manifest (id int PRIMARY KEY, revision int, front text, back text);
ALTER TABLE manifest ALTER front SET STORAGE EXTERNAL, ALTER back SET STORAGE EXTERNAL;
INSERT INTO manifest SELECT n, 0, repeat('f' || n, 1500), repeat('b' || n, 1500) FROM generate_series(1, 20) AS n;
CREATE TABLE full_manifest (LIKE manifest INCLUDING ALL);
ALTER TABLE full_manifest REPLICA IDENTITY FULL;
INSERT INTO full_manifest TABLE manifest;

-- Triggers and foreign key actions, which must not run twice.
CREATE TABLE route (id int PRIMARY KEY, first_leg_id int);
CREATE TABLE leg (id int PRIMARY KEY, route_id int REFERENCES route ON UPDATE CASCADE ON DELETE CASCADE, edits int DEFAULT 0);
ALTER TABLE route ADD FOREIGN KEY (first_leg_id) REFERENCES leg;
CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edits := NEW.edits + 1; RETURN NEW; END';
CREATE TRIGGER count_edit BEFORE INSERT OR UPDATE ON leg FOR EACH ROW EXECUTE FUNCTION count_edit();
INSERT INTO route VALUES (1), (2), (3);
INSERT INTO leg SELECT n, n % 3 + 1 FROM generate_series(1, 9) AS n;
CREATE TABLE pallet (id int PRIMARY KEY);
CREATE TABLE carton (id int PRIMARY KEY, pallet_id int REFERENCES pallet) PARTITION BY RANGE (id);
CREATE TABLE carton_all PARTITION OF carton DEFAULT;
INSERT INTO pallet VALUES (1);
INSERT INTO carton VALUES (1, 1);

-- The columns have no defaults, because the time of pg_dump grows with the square of their number.
DO $$ BEGIN
    EXECUTE (SELECT format('CREATE TABLE wide (id int PRIMARY KEY, %s); INSERT INTO wide SELECT generate_series(1, 70), %s',
        string_agg(format('v%s int2', n), ', '), string_agg(n::text, ', ')) FROM generate_series(1, 1200) AS n);
END $$;
