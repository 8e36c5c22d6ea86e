-- While a replica is in a resync, the last position at which it was consistent and the primary's commit time there.
CREATE TABLE lagproof.resync_start (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    position bigint NOT NULL,
    commit_time timestamptz,
    row_counts jsonb
);
