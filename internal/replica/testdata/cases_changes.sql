-- Each paragraph is one transaction.
INSERT INTO lane SELECT number, 'new', depot, 'express' FROM lane WHERE priority = 'bulk';
UPDATE lane SET remark = 'changed' WHERE number % 7 = 0;
DELETE FROM lane WHERE depot = 'O';

UPDATE alias SET name = upper(name), weight = weight * 1.0;
UPDATE alias SET hits = 1;
UPDATE uncommon_key SET hits = 1 WHERE steps[1] % 2 = 0;
DELETE FROM uncommon_key WHERE steps[1] % 3 = 0;
UPDATE long_key SET hits = 1;
DELETE FROM long_key WHERE id LIKE 'l%';

UPDATE index_identity SET id = 0 WHERE id = 1;
UPDATE index_identity SET id = 1 WHERE id = 900;
UPDATE index_identity SET id = 900 WHERE id = 0;

INSERT INTO charge (amount) VALUES (50);
UPDATE charge SET amount = amount + 1 WHERE id < 5;
UPDATE charge SET id = DEFAULT WHERE id = 2;
UPDATE charge SET revision = DEFAULT WHERE id IN (3, 7);

INSERT INTO scalar_value SELECT id + 10 * n, ratio, amount, day, moment, raw, parsed, note, data FROM scalar_value, generate_series(1, 30) AS n;
UPDATE scalar_value AS updated SET (ratio, amount, day, moment, raw, parsed, note, data) =
    (SELECT ratio, amount, day, moment, raw, parsed, note, data FROM scalar_value WHERE id = updated.id % 3 + 1) WHERE id < 10;
INSERT INTO structured_value SELECT id + 10, grid, words, span, shapes, origin, flags, price, document, letter, target, address FROM structured_value;
UPDATE structured_value AS updated SET (grid, words, span, shapes, origin, flags, price, document, letter, target, address) =
    (SELECT grid, words, span, shapes, origin, flags, price, document, letter, target, address FROM structured_value WHERE id = 3 - updated.id) WHERE id < 10;

UPDATE parcel SET region = 1 - region WHERE id % 5 = 0;
UPDATE parcel SET sender = 'changed' WHERE id % 3 = 0;
UPDATE ONLY vehicle SET plate = 'changed' WHERE id = 1;
DELETE FROM ONLY vehicle WHERE id = 2;
UPDATE truck SET axles = 5 WHERE id = 2;

INSERT INTO "x.y"."it's ""%s"" \" VALUES (3, 'c');
UPDATE "x.y"."it's ""%s"" \" SET "$1 %d" = 'changed' WHERE "order" = 1;
DELETE FROM "x.y"."it's ""%s"" \" WHERE "order" = 2;

DELETE FROM reading WHERE ctid IN (SELECT min(ctid) FROM reading GROUP BY sensor);
UPDATE reading SET sensor = 9 WHERE ctid IN (SELECT ctid FROM reading WHERE sensor = 2 LIMIT 2);
INSERT INTO reading VALUES (NULL), (NULL), (NULL);
UPDATE stop_order SET rank = rank + 1;
DELETE FROM no_columns WHERE ctid = (SELECT min(ctid) FROM no_columns);

UPDATE berth SET (code, name, hours) = ('spare', 'spare', '[50,51)') WHERE id = 1;
UPDATE berth SET (code, name, hours) = ('c1', 'n1', '[1,2)') WHERE id = 2;
UPDATE berth SET (code, name, hours) = ('c2', 'n2', '[2,3)') WHERE id = 1;

UPDATE manifest SET front = repeat('F', 4000) WHERE id = 1;
UPDATE manifest SET back = repeat('B', 4000) WHERE id IN (1, 2);
UPDATE manifest SET front = NULL WHERE id = 3;
DELETE FROM manifest WHERE id = 4;
INSERT INTO manifest VALUES (4, 0, NULL, repeat('N', 4000));
UPDATE manifest SET revision = 1;
UPDATE manifest SET id = 0 WHERE id = 20;
UPDATE manifest SET id = 20 WHERE id = 1;
UPDATE manifest SET id = 1 WHERE id = 0;
UPDATE full_manifest SET revision = 1;
UPDATE full_manifest SET id = -id WHERE id > 15;
DELETE FROM full_manifest WHERE id = 1;

INSERT INTO leg VALUES (10, 1);
UPDATE route SET id = 12 WHERE id = 2;
DELETE FROM route WHERE id = 3;

INSERT INTO pallet VALUES (2);
TRUNCATE pallet CASCADE;
INSERT INTO pallet VALUES (1), (3);
INSERT INTO carton VALUES (1, 3);

INSERT INTO no_columns SELECT FROM generate_series(1, 4);
INSERT INTO wide SELECT added.* FROM wide, jsonb_populate_record(wide, jsonb_build_object('id', wide.id + 70)) AS added;
UPDATE wide SET v1200 = id, v7 = NULL WHERE id < 70;

CREATE TYPE colour AS ENUM ('red');
CREATE TABLE label (id int PRIMARY KEY, colour colour, code text UNIQUE);
INSERT INTO label VALUES (1, 'red', 'a');

ALTER TYPE colour ADD VALUE 'blue';

INSERT INTO label VALUES (2, 'blue', 'b');
UPDATE lane SET remark = 'before' WHERE number = 1;
ALTER TABLE lane ADD width int NOT NULL DEFAULT 3;
UPDATE lane SET width = 4 WHERE number = 2;

ALTER TABLE lane ALTER number TYPE bigint USING number * 2;

ALTER TABLE manifest RENAME front TO swapped;
ALTER TABLE manifest RENAME back TO front;
ALTER TABLE manifest RENAME swapped TO back;
ALTER TABLE manifest RENAME TO waybill;
UPDATE waybill SET front = 'short' WHERE id = 5;

ALTER TABLE parcel DROP CONSTRAINT parcel_pkey;
DELETE FROM parcel WHERE id % 11 = 0;
DROP TABLE truck;
