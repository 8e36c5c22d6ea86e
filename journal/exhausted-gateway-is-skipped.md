# A cutover skipped a gateway that had no free file descriptor

Found by the stress tester, a model.

**Symptom.** The cutover committed with a warning, and the gateway's 150 working sessions then failed every statement.

**Cause.** The gateway could not read `_revocations.json`, and answered the driver's probe with an HTTP error. The driver took every error for an unreachable node.

**Fix.** An HTTP error from a gateway of a participating site aborts the attempt before the pause. A gateway that cannot even accept the
driver's connection still looks like a paused one, and is skipped. The development proxy now also logs when it reaches its own limit.

**Test.** `TestGatewayThatAnswersWithAnErrorIsNotSkipped`.
