# A first uninstall with --allow-unverified counted as a match

Found by the tester of the coordinator's fixes, a model. A later `--unfence-replicas` without that flag unfenced a
replica that lacked rows.

**Cause.** The flag skipped the match, and so [its record](two-step-uninstall-skips-match.md).

**Fix.** The run waits up to 15 s for a match and records the result. `--unfence-old-primary` honours the record too.

**Cost.** `--allow-unverified` takes up to 15 s longer, or `--timeout` if that is less.

**Test.** `TestLaterUninstallDoesNotUnfenceAReplicaThatLagged` in `test/e2e`.
