-- lagproof.confirmed_run holds the result of lagproof.get_run_id() once this copy is known to be the current primary in
-- that run of its server. It replaces confirmed_start and confirmation_deadline, which open write transactions can lock.
CREATE SEQUENCE lagproof.confirmed_run MINVALUE -9223372036854775808;

-- lagproof.confirmed_oid holds its own OID as of that confirmation, so the two differ in a restored dump.
CREATE SEQUENCE lagproof.confirmed_oid;

-- lagproof.bypass_run holds the latest run in which a session wrote with lagproof.bypass_fence since that confirmation.
-- Runs have no order: a promoted standby can have started before its primary.
CREATE SEQUENCE lagproof.bypass_run MINVALUE -9223372036854775808;

-- lagproof.logged_lsn exceeds the commit LSN of every transaction in the change log. The log store sets it
-- before it logs one, so a backup that lacks such a transaction has a lower value.
CREATE SEQUENCE lagproof.logged_lsn MINVALUE 0;

-- lagproof.logged_xid holds the transaction that last set it, which writes nothing else.
CREATE SEQUENCE lagproof.logged_xid;

-- lagproof.restore_id changes each time that this copy is fenced as a primary that lacks logged transactions.
CREATE SEQUENCE lagproof.restore_id MINVALUE -9223372036854775808;

-- lagproof.held_timeline holds the server's timeline at that moment.
CREATE SEQUENCE lagproof.held_timeline;

DROP FUNCTION IF EXISTS lagproof.confirm_start(bigint);
