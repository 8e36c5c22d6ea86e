-- The last transaction that altered each table. See lagproof.record_alterations.
CREATE TABLE lagproof.last_alteration (table_oid oid PRIMARY KEY, transaction_id xid8 NOT NULL);

-- The tables between lagproof.suspend_checks and lagproof.restore_checks. No row is ever committed.
CREATE TABLE lagproof.suspended_checks (table_oid oid PRIMARY KEY);

DROP FUNCTION IF EXISTS lagproof.adapt_for_replicas(text, text), lagproof.lock_dependent_tables();
