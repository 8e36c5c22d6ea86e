# A prepared transaction kept a restored primary open

Found by the apply tester, a model.

**Symptom.** A disk snapshot held a prepared transaction that was committed later. The restored primary stayed open with
10 of 110 rows, and reused an id.

**Cause.** Fencing restarted `lagproof.accepted_epoch`, which waits for every transaction that has written.

**Fix.** The fence is held with `setval`, which waits for nothing. The recovery then waits for open writers. It rolls
back each prepared transaction whose commit is in the log, which supplies the rows in the original order, and names any
other.

**Failed attempt.** The first version looked only at prepared transactions that hold the fence's lock. Any other one
still blocks the new slot.

**Cost.** The operator must roll back a prepared transaction that the log does not have: it may have been aborted, or
still be in doubt.

**Test.** `TestPreparedTransactionsOfARestoredPrimaryDoNotKeepItOpen`.
