-- Without event triggers the operator alters a stopped sequence directly, so only what narrowing has set is replaced.
CREATE OR REPLACE VIEW lagproof.sequence_definition AS
SELECT seqrelid, seqtypid,
    CASE WHEN is_narrowed AND seqstart IN (min_value, max_value) THEN start_value ELSE seqstart END AS seqstart, seqincrement,
    CASE WHEN is_narrowed AND seqmax = min_value + 1 THEN max_value ELSE seqmax END AS seqmax,
    CASE WHEN is_narrowed AND seqmin = max_value - 1 THEN min_value ELSE seqmin END AS seqmin,
    seqcache, seqcycle OR cycles IS TRUE AS seqcycle
FROM pg_catalog.pg_sequence LEFT JOIN lagproof.stopped_sequence ON relation OPERATOR(pg_catalog.=) seqrelid;
