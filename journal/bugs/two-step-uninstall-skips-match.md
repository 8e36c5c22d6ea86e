# Two runs of uninstall unfenced a replica without a match

Found by the tools tester, a model, by reading. `uninstall` before any cutover needs no match, and a later
`uninstall --unfence-replicas` cannot compute one, so it unfenced a replica that lacked rows.

**Fix.** The first run waits up to 15 s for a match, proceeds either way, and records a failure in the topology. The
later run then needs `--allow-unverified`. Always demanding the flag would have refused the documented two steps.

**Cost.** Abandoning a migration whose copies do not match takes up to 15 s longer.

**Test.** `TestLaterUninstallDoesNotUnfenceAReplicaThatLagged` in `test/e2e`.
