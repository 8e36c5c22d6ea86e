# `status` advised starting coordinators that were running

Found by the operator tester, a model, when link faults had cost the quorum.

**Cause.** The blocker named only one of the two things that a quorum needs.

**Fix.** It names the nodes and their links. `status` cannot tell a stopped node from one that is cut off.

**Test.** `TestEachConditionYieldsOneBlocker`.
