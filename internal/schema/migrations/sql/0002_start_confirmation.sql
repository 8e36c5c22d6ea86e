-- lagproof.confirmed_start holds the server's start time, in microseconds, once this copy is known to be the primary
-- still. It holds the negated time if a later epoch exists.
CREATE SEQUENCE lagproof.confirmed_start MINVALUE -9223372036854775808;

-- lagproof.confirmation_deadline holds the Unix time, in microseconds, at which writers stop waiting for that value.
CREATE SEQUENCE lagproof.confirmation_deadline MINVALUE 0;
