# A primary restored from a dump was not fenced

Found by the apply tester, a model.

**Symptom.** After `pg_restore` on the running server, the resync replaced the replica's newer rows with the dump's, and
`verify` matched.

**Cause.** Only a shorter WAL or a restart counted as a sign of a restore, and a dump causes neither.

**Fix.** The run's identifier includes an OID, so the restored database admits no write. The anchor's row has another
`xmin` than the XID that it records, which voids all evidence from the WAL. The primary stays fenced.

**Cost.** A dump cannot be rolled forward. One that is restored for another use needs `confirm_start` or the emergency
SQL.

**Test.** `TestDumpThatIsRestoredOnTheRunningServerIsFenced`.
