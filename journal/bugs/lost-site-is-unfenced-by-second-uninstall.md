# A second uninstall unfenced a lost site that had never matched

Found by the tester of the earlier fixes, a model. After a `promote` and `uninstall --allow-unverified`, the old primary
returned. `uninstall --unfence-old-primary` made it writable without that flag, although it lacked an acknowledged row.

**Cause.** The survivors had matched, so the stop counted as verified, and lost sites were tested only in a running migration.

**Fix.** While a site is lost, `--unfence-old-primary` needs `--allow-unverified` in every run.

**Test.** `TestLostSiteIsUnfencedOnlyIfUnverifiedIsAllowed`.
