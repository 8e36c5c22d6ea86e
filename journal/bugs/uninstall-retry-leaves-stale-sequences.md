# A repeated uninstall left stale sequences

Found by the operator tester, a model. `uninstall --unfence-old-primary` failed on the primary and still unfenced the old one. The
second run exited with 0, and a sequence there was at 10 instead of 20.

**Cause.** The command went on without the primary's sequences, and the second run found nothing installed and set none.

**Fix.** A copy keeps its fence unless the primary of its shard has sent its sequences, or `--allow-unverified` is given.

**Cost.** None.

**Test.** `TestUninstallUnfencesNoCopyWithoutThePrimarysSequences` in `test/e2e`. Without the fix the replica loses its fence.
