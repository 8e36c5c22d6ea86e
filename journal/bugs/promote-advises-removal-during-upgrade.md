# During an upgrade, promote advised removing healthy replicas

Found by the tools tester, a model. An agent of the earlier release does not serve this protocol's survey, which the
plan reported as no answer, with the advice `region remove`.

**Fix.** That error has its own blocker, which says to finish the upgrade.

**Test.** `TestPromotionEndsAtTheHighestPositionThatTheTargetCanReach` in `internal/cutover`.
