# A direct transaction that had read a backup could commit after the roll-forward

Found by the tester of the core, a model, from reading, and then shown with a script.

**Symptom.** A direct client with `lagproof.epoch` read a balance on a restored primary before the roll-forward, and inserted a payout of that
amount in the same transaction after the reopening. An acknowledged update had already set the balance to 0. Every copy got the payout.

**Cause.** A reopening keeps the epoch, and the fence compares a transaction's start with the time of the opening only if it has no epoch.

**Fix.** Once the rows and sequences are complete, the roll-forward terminates every client session that is in a transaction, and waits until those
transactions are gone. One that begins later reads the complete rows.

**Regression.** The first version gave up after 2 s, and each new attempt listed the transactions again. The tester of the fix, a model, kept a primary
fenced with two overlapping reports that lagproof's role could not signal. The wait now keeps its first list. Ending the transactions only after the
sequences had skipped let one that had called `nextval` block that skip, as another tester showed, so they are now also ended if it fails.

**Not chosen.** Comparing the time for every write would add a read to the fence's shortcut, and a clock that is set back would then refuse
the gateways' writes too.

**Cost.** A long read, such as a dump, of a primary that is rolled forward fails. If lagproof's role may not signal its session, the primary
stays fenced until that transaction ends, and `status` names the backend. A failover to the synchronous standby has no roll-forward.

**Tests.** `TestRollForwardEndsTheTransactionsThatReadTheBackup` in `internal/changelog`, which failed without the fix, and
`TestRollForwardEndsATransactionThatBlocksASequence`, whose case failed without it as a part of the former.
