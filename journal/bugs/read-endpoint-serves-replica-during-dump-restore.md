# A read endpoint served a replica while its dump was being restored

Found by the tester of the operator's tools, a model.

**Symptom.** The agent advanced the restored position over tables that were still empty, and the read endpoint returned
0 of 1,000 rows as current.

**Cause, fix, cost and test.** See [the same fault on a primary](gateway-writes-to-primary-during-dump-restore.md).
