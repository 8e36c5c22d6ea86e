-- The primary's lagproof.restore_id and its accessRecord at the last synchronization, and the digests of the primary's
-- properties that this copy does not adopt because a restore of the primary may have brought them back.
ALTER TABLE lagproof.access_baseline
    ADD COLUMN restore_id bigint NOT NULL DEFAULT 0, ADD COLUMN reverted_digests jsonb NOT NULL DEFAULT '{}',
    ADD COLUMN received_record jsonb NOT NULL DEFAULT '{}';

-- The accessRecord that a primary last sent to a replica. xid differs from the row's xmin in a restored dump, whose
-- server can have roles of any age.
CREATE TABLE lagproof.exported_access (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    record jsonb NOT NULL,
    xid xid NOT NULL DEFAULT pg_catalog.pg_current_xact_id()::xid
);

-- The digests of a primary's own properties when it was fenced with restore_id, and the latest accessRecord whose
-- changes it is known to hold.
CREATE TABLE lagproof.restored_access (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    restore_id bigint NOT NULL,
    digests jsonb NOT NULL,
    record jsonb NOT NULL,
    -- The role names that the roll-forward has resolved.
    replayed_role_names name[] NOT NULL DEFAULT '{}'
);
