-- lagproof.resync_count advances in the transaction in which a copy leaves the log. It is not a column of
-- lagproof.position, whose lock the applier holds during a schema change.
CREATE TABLE lagproof.resync_count (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    value bigint NOT NULL
) WITH (vacuum_truncate = false);
-- Gateways read 0 until now, also during a resync that the first release began.
INSERT INTO lagproof.resync_count (value) SELECT count(*) FROM lagproof.position WHERE state = 'resync_required';
