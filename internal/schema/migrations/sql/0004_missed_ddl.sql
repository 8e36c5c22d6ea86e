-- A missed statement no longer empties a table. cleared_row_counts stays for a resync that an earlier release began.
ALTER TABLE lagproof.resync_start DROP redundant_oids;
-- A call could not choose between these functions and their successors, which have one parameter less.
DROP FUNCTION IF EXISTS lagproof.summarize_rows(regclass, text[], boolean, boolean, text),
    lagproof.negate_sequence_values(jsonb, text[], boolean, bigint), lagproof.replay_on_any_rows(jsonb, boolean, boolean);
