# `pg_cancel_backend` with the login's process ID misses the statement

Found by the gateway tester, a model. Knex implements its query timeout that way. After a cutover, and always in transaction mode, the call
returns false while the statement runs on and commits. **Open.**

**Cause.** The protocol sends the process ID once, at the login, and the session's backend changes.

**Options, judged by reading; none was built.**

- Translate the argument. After a move, the login's ID can also be the real ID of another backend on the target, which an operator has read from
  `pg_stat_activity`. The gateway cannot tell the two calls apart, so it would end the wrong session in one of them.
- Refuse the call. That refuses the operator's call likewise. Both options also need the second connection to reach the same gateway, which a load
  balancer does not ensure.
- Give every session an ID that no backend can have, and refuse that. This breaks the call before any cutover, where it works today.

A protocol-level cancel request and `statement_timeout` work.

**Test.** `test/knownbugs/testdata/clients/cancel_by_process_id_misses_statement.sh`, expected to fail.
