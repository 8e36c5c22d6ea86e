# A session could not write after its login role was dropped

Found by the tester of the cutover fixes, a model.

**Symptom.** A session worked under another role, and each write failed with "invalid role OID" once its login role was dropped.

**Cause.** `can_terminate_session` evaluated `session_user`. So did `check_fence`, because a NULL operand does not end an `AND`.

**Fix.** The first uses the [login role's OID](session-authorization-commits-after-revocation.md), and the second evaluates
`session_user` only for a session that sets `lagproof.agent`.

**Cost.** None beyond that of reading the OID.

**Test.** `TestSessionOfADroppedLoginRoleCanWrite`.
