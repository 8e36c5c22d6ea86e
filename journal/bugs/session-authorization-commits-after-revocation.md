# SET SESSION AUTHORIZATION escaped the commit check

Found by the tester of the cutover fixes, a model.

**Symptom.** lagproof's role was no superuser. A superuser's transaction under `SET SESSION AUTHORIZATION` committed on a revoked primary.

**Cause.** The fence tested whether it may signal `session_user`, but `pg_terminate_backend` tests the role that logged in.

**Fix.** The fence tests that role's OID, from `pg_stat_get_activity`.

**Cost.** Only if lagproof's role is no superuser: a session's first write copies the status of every backend and discards the
transaction's statistics snapshot. The setting `lagproof.login_role` caches the OID until a rollback of that write or `RESET ALL`.

**Test.** `TestTransactionThatCannotBeTerminatedFailsToCommitAfterARevocation`.
