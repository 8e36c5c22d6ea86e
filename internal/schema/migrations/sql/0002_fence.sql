-- lagproof.open_time holds the Unix time, in microseconds, at which this copy last became an open primary.
CREATE SEQUENCE lagproof.open_time MINVALUE 0;

-- lagproof.unstamped_window lets the fence's trigger accept a write without an epoch after one read. Its high 32 bits are
-- the Unix time of the latest such write, and its low 32 bits are lagproof.open_time in seconds.
CREATE SEQUENCE lagproof.unstamped_window MINVALUE -9223372036854775808;

-- lagproof.announced_attempt holds the latest cutover attempt that was about to close this copy's fence, and
-- lagproof.revoked_epoch the latest epoch that ended without this copy's vote. Gateways read both to renew a lease.
CREATE SEQUENCE lagproof.announced_attempt;
CREATE SEQUENCE lagproof.revoked_epoch;

-- The definition and state of each sequence before lagproof.stop_sequences changed them.
CREATE TABLE lagproof.stopped_sequence (
    relation regclass PRIMARY KEY,
    start_value bigint NOT NULL,
    min_value bigint NOT NULL,
    max_value bigint NOT NULL,
    cycles boolean NOT NULL,
    last_value bigint NOT NULL,
    is_called boolean NOT NULL,
    -- False if the sequence has its own definition, and is only exhausted.
    is_narrowed boolean NOT NULL DEFAULT true
) WITH (vacuum_truncate = false);

-- Each row makes its transaction stop, when it commits, the sequences that it has resumed or created.
CREATE TABLE lagproof.pending_sequence_stop (transaction_id xid8 PRIMARY KEY, narrows_all boolean NOT NULL) WITH (vacuum_truncate = false);

-- pg_sequence as it would be if no sequence were stopped.
CREATE VIEW lagproof.sequence_definition AS
SELECT seqrelid, seqtypid, coalesce(start_value, seqstart) AS seqstart, seqincrement, coalesce(max_value, seqmax) AS seqmax,
    coalesce(min_value, seqmin) AS seqmin, seqcache, coalesce(cycles, seqcycle) AS seqcycle
FROM pg_catalog.pg_sequence LEFT JOIN lagproof.stopped_sequence ON relation OPERATOR(pg_catalog.=) seqrelid;
