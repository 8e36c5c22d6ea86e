# A cutover skipped a gateway that had no free file descriptor

Found by the stress tester, a model.

**Symptom.** The cutover committed with a warning, and the gateway's 150 working sessions then failed every statement.

**Cause.** The gateway could not read `_revocations.json`, and answered the driver's probe with an HTTP error. The driver took every error for an unreachable node.

**Fix.** An HTTP error from a gateway of a participating site aborts the attempt before the pause. The development proxy now also logs when it reaches its own limit.

A gateway that could not even accept the driver's connection still looked like a paused one. So its client and server connections now
leave the last sixteenth of the descriptors free, and the attempt aborts with the gateway's own error. With a limit of 512 and 550 clients, the
earlier build had one descriptor left, so the skip itself was not reproduced. A spare descriptor that the listener frees was rejected:
`accept` reports the limit without a waiting caller, and a client would then take it.

**Cost.** A gateway serves 6% fewer clients under the same limit.

**Tests.** `TestGatewayThatAnswersWithAnErrorIsNotSkipped`, `TestOpenLeavesDescriptorsForTheCallsOfOtherNodes`.
