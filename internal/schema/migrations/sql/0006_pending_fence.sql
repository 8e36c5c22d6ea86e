-- A migrated table whose fence trigger is still to be created, because long transactions held the table during its installation.
CREATE TABLE lagproof.pending_fence (relation regclass PRIMARY KEY);
