# `region remove` could leave the coordinator only at a lost site

Found by reading the code of [an earlier fix](promote-panics-with-two-sites.md).

**Symptom.** After a promotion, removing the last participating site with a coordinator node was accepted.

**Cause.** The check asked whether any member would remain, and that fix had made a lost site's nodes count as a last resort.

**Fix.** Removing a site that has a member is refused unless a participating site has a coordinator node.

**Test.** `TestRemovalDoesNotLeaveTheCoordinatorOnlyAtALostSite`.
