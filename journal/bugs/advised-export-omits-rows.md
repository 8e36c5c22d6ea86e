# The advised export omitted the rows that the advised DELETE destroyed

Found by the tester of the operator's tools, a model. `uninstall` and `finish` advised `quarantine export` or
`lost-changes`, and then a `DELETE`. The first omitted a removed site, and the second an earlier promotion; both exited with 0.

**Cause.** The advice relied on the commands' defaults, which are the migration's sites and the latest promotion.

**Fix.** The refusal names the site, and each epoch that the database holds.

**Test.** `TestAdvisedExportHasTheQuarantineOfARemovedSite` in `test/e2e`, and `TestRefusalAdvisesTheExportOfEachLostEpoch` in `internal/schema`.
