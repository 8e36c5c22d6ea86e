-- The primary's lagproof.restore_id at the last synchronization, and the digests of the primary's properties that this
-- copy does not adopt because a restore of the primary may have brought them back.
ALTER TABLE lagproof.access_baseline
    ADD COLUMN restore_id bigint NOT NULL DEFAULT 0, ADD COLUMN reverted_digests jsonb NOT NULL DEFAULT '{}';
