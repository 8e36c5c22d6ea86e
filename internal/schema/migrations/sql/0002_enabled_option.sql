-- The configuration keys that the SQL functions need, if they are true. A client could forge a session setting.
CREATE TABLE lagproof.enabled_option (name text PRIMARY KEY);
