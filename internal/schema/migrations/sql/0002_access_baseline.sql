-- Digests of the roles and database properties at a replica's last synchronization, by property name.
CREATE TABLE lagproof.access_baseline (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    epoch bigint NOT NULL,
    primary_digests jsonb NOT NULL,
    own_digests jsonb NOT NULL
);

DROP TABLE lagproof.adopted_access;
