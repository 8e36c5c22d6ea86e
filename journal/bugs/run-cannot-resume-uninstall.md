# `run` could not start the nodes for an unfinished `uninstall`

Found by the tester of the operator's tools, a model. After `uninstall` had failed at a locked table and `run` was
interrupted, `run` exited at once, so nothing could remove the triggers.

**Cause.** `run` always called `start`, which refuses a stopped migration.

**Fix.** While a database of a stopped migration may still have lagproof's objects, `run` only runs the nodes.

**Test.** `TestFirstCutoverIsReportedAfterManyAndRunResumesForUninstall` in `test/e2e`.
