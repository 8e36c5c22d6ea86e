-- lagproof.resync_count advances before a resync changes any row.
-- A sequence is read without a snapshot or a conflicting lock.
CREATE SEQUENCE lagproof.resync_count;
