-- An inserted row makes its transaction check the fence again when it commits. The same transaction deletes it.
CREATE UNLOGGED TABLE lagproof.commit_check () WITH (vacuum_truncate = false);
-- This one takes the row while a maintenance command waits for the other.
CREATE UNLOGGED TABLE lagproof.commit_check_spare () WITH (vacuum_truncate = false);
