# A full log disk stayed full after a restart

Found by the stress tester, a model.

**Symptom.** The log filled a disk smaller than `log.max_size` while a region was cut off, and the node restarted. After
the link healed, the store deleted nothing and there were no verdicts.

**Cause.** A restarted store waited for the hasher's acknowledgement, and the hasher for free space on the same disk.

**Fix.** The store saves the acknowledged positions in its data directory.

**Cost.** One small file is written at most once a second. A consumer whose disk returns to an earlier state can no
longer benefit from a restart of the store, and may need a resync sooner.

**Test.** `TestRestartedStoreDeletesWhatTheHasherHadAcknowledged`.
