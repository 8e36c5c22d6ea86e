-- On a replica: the large objects that have the primary's content, with the digest of that content.
CREATE TABLE lagproof.copied_large_object (object_id oid PRIMARY KEY, digest bytea NOT NULL);

-- On a replica, one row: the latest row of lagproof.large_object_history that it has followed. It has the writes of the
-- primary's transactions before horizon.
CREATE TABLE lagproof.large_object_origin (epoch bigint NOT NULL, session_id bigint NOT NULL, version bigint NOT NULL, horizon bigint NOT NULL);

-- On a primary: version grows after large objects have changed, so a restored primary has a lower one than its replicas.
-- voted_sum identifies the large objects with which it voted on voted_attempt.
CREATE TABLE lagproof.large_object_history (session_id bigint PRIMARY KEY, version bigint NOT NULL, voted_attempt bigint, voted_sum bytea);

-- On a replica: the content that it replaced or removed without a proof that it came from the primary and was overwritten there.
CREATE TABLE lagproof.replaced_large_object (
    object_id oid NOT NULL,
    owner_name name NOT NULL,
    byte_offset bigint NOT NULL,
    data bytea NOT NULL,
    replaced_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (object_id, replaced_at, byte_offset)
);

-- The grants of the functions that write large objects, which a fenced copy has revoked.
CREATE TABLE lagproof.revoked_grant (function_name text NOT NULL, grantee_name text NOT NULL, is_grantable boolean NOT NULL);
