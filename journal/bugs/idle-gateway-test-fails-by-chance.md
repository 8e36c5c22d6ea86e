# The test of an idle gateway failed by chance

Found by CI. `TestIdleGatewayLeavesADeposedPrimary` timed out in 5 of 45 runs on a loaded machine. The race detector
then also reported the test's clean-up, which closed a connection that its expired condition still used.

## Cause

The test waited for two probes of the promoted standby. A gateway that uses its monitor connection after the first probe
moves that connection to the standby, and from then on probes the old server. So the test waited in vain exactly when
the gateway had already done what it checks.

## Fix

The test accepts a probe of either server. Its timeout and its final assertion are unchanged.

## Test

It passed 75 of 75 runs. With the probes of an idle gateway removed again, it failed 4 of 4.
