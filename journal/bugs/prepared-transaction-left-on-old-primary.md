# A cutover left a prepared transaction on the old primary

Found by the cutover tester, a model.

**Symptom.** A gateway client prepared a transaction that had only locked a row. After the cutover its `COMMIT PREPARED` failed, and the lock stopped the old primary's applier.

**Cause.** A close waits only for transactions that ran a write statement.

**Fix.** The source votes only once its database has no prepared transaction. It waits for that within the maximum pause.

**Cost.** The pause includes that wait.

**Test.** `TestSourceDoesNotVoteWithAPreparedTransactionOrASubscription`.
