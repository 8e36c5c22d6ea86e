-- One row, with the digest of the script that defined the functions and event triggers.
CREATE TABLE lagproof.definitions (digest text PRIMARY KEY);
