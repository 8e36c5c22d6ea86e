-- The primary's lagproof.restore_id at the last synchronization, and the digests of the primary's properties that this
-- copy does not adopt because a restore of the primary may have brought them back.
ALTER TABLE lagproof.access_baseline
    ADD COLUMN restore_id bigint NOT NULL DEFAULT 0, ADD COLUMN reverted_digests jsonb NOT NULL DEFAULT '{}';

-- The digests of a primary's own properties when it was fenced with restore_id.
CREATE TABLE lagproof.restored_access (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    restore_id bigint NOT NULL,
    digests jsonb NOT NULL
);
