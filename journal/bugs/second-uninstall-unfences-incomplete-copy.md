# A second uninstall unfenced a half-copied target

A lead of the operator tester, a model, which a test confirmed. After a plain `uninstall`, `--unfence-replicas` made a
target writable whose initial copy had not finished.

**Cause.** Only the first run can wait for a match, and a plain one before any cutover does not.

**Fix.** Each agent refuses to remove the fence of a copy whose initial copy, index builds or resync have not finished,
unless the operator passes `--allow-unverified`.

**Cost.** None. A complete copy that only lagged at the first run is still unfenced by the second.

**Test.** `TestRemovalKeepsLostChangesAndTheFenceOfAnIncompleteCopy` in `internal/schema`.
