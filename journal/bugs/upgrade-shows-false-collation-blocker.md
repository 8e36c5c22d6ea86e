# A rolling upgrade showed a false collation blocker

Found by the tester of the operator fixes, a model. While a replica's agent was upgraded and the primary's ran fe3df62,
`status` told the operator to correct an intact column with `COLLATE "C"`.

**Cause.** This release lists more columns than fe3df62, and the inventories of the two releases were compared.

**Fix.** An inventory has its agent's protocol version, and those of two versions are not compared. A cutover already needs
one version on all agents. The version is part of the cache key, so the comparison resumes when the primary's agent is
upgraded.

**Cost.** `status` shows no schema difference between two releases. A replica that still runs fe3df62 under an upgraded
primary, against the documented order, ignores that version and showed false conditions, as the tester of the changes to replay,
a model, saw. The primary now refuses its request, so its only blocker says to upgrade that agent.

**Test.** `TestInventoriesOfTwoReleasesAreNotCompared` and `TestAgentOfAnEarlierReleaseGetsNoInventory` in `internal/schema`.
