# The emergency SQL deadlocked with clients

Found by the fence tester, a model. While clients wrote two tables in each transaction, the script or some of those transactions failed.

**Cause.** One statement dropped the fence triggers of all tables, and so took their exclusive locks in one transaction.

**Fix.** The script first drops each trigger in its own transaction. That needs the table's owner, so the triggers of other owners'
tables are still dropped together with their function.

**Test.** `TestEmergencySQLLocksOneTableInEachTransaction`.
