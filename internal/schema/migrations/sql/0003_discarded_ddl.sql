-- The rows of lagproof.ddl_history that the primary lacks, because a promotion or a restore discarded their transactions.
CREATE TABLE lagproof.discarded_ddl (token uuid PRIMARY KEY);
