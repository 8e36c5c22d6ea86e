-- The latest topology that this copy's nodes have known, as JSON, so that it outlives their disks.
-- Nodes only update the row, because an insert would conflict with the restore of a dump.
CREATE TABLE lagproof.topology_backup (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    content bytea
);
INSERT INTO lagproof.topology_backup DEFAULT VALUES;
