# SET CONSTRAINTS and DDL escaped the commit check

Found by the tester of the cutover fixes, a model. The gap for DDL was found by reading the code.

**Symptom.** A transaction that lagproof's role could not terminate wrote, ran `SET CONSTRAINTS ALL IMMEDIATE`, and committed on the old
primary after the revocation. So did one that had only run DDL.

**Cause.** That statement fired the deferred [commit check](unterminable-transaction-commits-after-revocation.md) early, and only another
write queued a new one. DDL checked the fence but queued nothing.

| Option | Assessment |
|---|---|
| The check always queues itself again | A commit fires deferred triggers until none is left, so it would never end. |
| Queue again only if the statement's timestamp is new | Two `SET CONSTRAINTS` in one query string escape. |
| A `WITH HOLD` cursor, which the commit runs | `CLOSE ALL` removes it, and `PREPARE TRANSACTION` refuses it. |
| **Ask PostgreSQL whether the trigger is still deferred** | Chosen. |

**Fix.** The check now deletes its row itself, which fires the same trigger. If that happens at once, `SET CONSTRAINTS` has made the trigger
immediate, and the check defers it and queues another. If it does not, only a commit can have fired the check. `check_fence`, which DDL and
the gateway's role statements call, queues the check too.

**Cost.** One more trigger call in each write transaction of such a session.

Each of those transactions leaves one dead row of 28 bytes in the unlogged table `lagproof.commit_check`. PostgreSQL has no deferred trigger
without a row. Autovacuum reuses the space, so the table grows only while an old snapshot also keeps the application's own dead rows, which are larger.

**Tests.** `TestTransactionThatCannotBeTerminatedFailsToCommitAfterARevocation`, `TestDDLThatCannotBeTerminatedCommitsOnlyBeforeARevocation`.
