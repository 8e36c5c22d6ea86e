-- The open mismatches of the primary of an epoch, so that they outlive the ledger on its agent's disk.
CREATE TABLE lagproof.mismatch_backup (
    epoch bigint PRIMARY KEY,
    content bytea NOT NULL
);
