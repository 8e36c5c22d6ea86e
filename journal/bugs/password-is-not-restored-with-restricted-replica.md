# A restored primary did not regain a password while a replica without a superuser ran

Found by the tester of the latest restore fixes, a model.

**Symptom.** The primary stayed fenced with "no replica has its value". With the replica stopped, it reopened with the password.

**Cause.** At an equal version the log store preferred the replica's answer to its own, and that replica cannot read passwords.

**Fix.** A store's answer, which is the primary's own export, wins at an equal version.

**Test.** `TestRolesComeFromAStoreUnlessAReplicaHasLaterOnes` in `internal/changelog`.
