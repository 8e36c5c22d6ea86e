# `report` denied a cutover after eight more

Found by the tester of the operator's tools, a model. `report --epoch 2` said that no cutover began that epoch, although
its evidence was stored.

**Cause.** The topology keeps only the latest eight cutovers.

**Fix.** `report` takes an older one from the audit log.

**Test.** `TestFirstCutoverIsReportedAfterManyAndRunResumesForUninstall` in `test/e2e`.
