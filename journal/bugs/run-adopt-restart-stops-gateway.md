# A restarted run --adopt stopped the gateway

Found by the operator tester, a model. `run --adopt` was restarted while a target was down. It exited, and the
application had no database.

**Cause.** With `--adopt`, a running migration repeats the check, and any error of it ended `run`.

**Fix.** If the migration was already running, the error is a warning and the nodes keep running.

**Cost.** A refused adoption is repeated with `start --adopt`.

**Test.** `TestRunWithAdoptResumesAlthoughATargetIsRefused` in `test/e2e`.
