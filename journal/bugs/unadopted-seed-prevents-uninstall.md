# A seed that had not been adopted prevented uninstall

Found by the tester of the operator fixes, a model. A target was a backup of the primary. `uninstall` exited with 3, also
with `--allow-unverified`, and the primary kept its slot. fe3df62 cleaned the primary.

**Cause.** The test before the migration stops, new in this release, took every error of an agent that answers for a refusal.

**Fix.** An error is ignored for a target that loses no fence. Its agent repeats the test, and the copy is reported as
failed.

**Test.** `TestUnadoptedSeedDoesNotPreventUninstall` in `test/e2e`.
