-- The tables in which this replica's applier has skipped, rejected or evicted a row since the copy last matched the primary.
-- The positions are those at the end of the first and the last such transaction.
CREATE TABLE lagproof.deviation (
    table_schema text,
    table_name text,
    first_position bigint NOT NULL,
    last_position bigint NOT NULL,
    PRIMARY KEY (table_schema, table_name)
) WITH (vacuum_truncate = false);

-- A streaming copy has no position while it deviates.
ALTER TABLE lagproof.position DROP CONSTRAINT position_check,
    ADD CONSTRAINT position_check CHECK (position IS NULL OR state = 'streaming' AND position = applied_position);
