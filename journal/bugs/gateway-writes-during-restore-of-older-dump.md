# A gateway wrote to a primary while a dump of fe3df62 was being restored

Found by the tester of the restore fixes, a model.

**Symptom.** Between the rows and the triggers of the restore, the gateway acknowledged a repeated ID that reached no replica.

**Cause.** [The check for an incomplete restore](gateway-writes-to-primary-during-dump-restore.md) recognized a dump by a sequence
that fe3df62 lacks.

**Fix.** Without that sequence, a dump is recognized by `lagproof.identity`: every release creates and fills it in one statement,
and a restore in two transactions. A restore in a single transaction is never seen incomplete.

**Rejected.** Requiring the triggers and the publication of every older schema would lock the nodes out after an incomplete `uninstall`.

**Test.** `TestRestoreOfAnEarlierReleasesDumpIsIncompleteUntilItHasItsFence` in `internal/pg/postgres`.
