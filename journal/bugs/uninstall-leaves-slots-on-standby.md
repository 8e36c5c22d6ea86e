# `uninstall` left slots on a former primary server

Found by the tester of the operator's tools, a model. After a switchover, `uninstall` exited with 0, and the demoted server kept
lagproof's slots, which retain WAL and dead catalog rows.

**Cause.** It connected only to the server that accepts writes.

**Fix.** It drops the slots on every standby of the connection string, and names one that it cannot reach.

**Test.** `TestUninstallDropsTheSlotsOfAStandby` in `internal/schema`.
