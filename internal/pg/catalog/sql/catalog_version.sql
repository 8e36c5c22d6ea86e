-- Returns a value that changes whenever a catalog row that a fingerprint depends on is written: the count of those rows
-- and the sum of their transaction IDs. It runs at each checkpoint, so it has no join, and age() replaces a cast through text.
WITH part (row_count, age_sum) AS ({{catalog_sums}})
SELECT concat(sum(row_count), ':', (sum(row_count)::int8 * age('3'::xid) - sum(age_sum)::int8) & 4294967295) FROM part
