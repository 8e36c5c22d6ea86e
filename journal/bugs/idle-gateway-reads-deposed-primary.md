# An idle gateway gave its next client a deposed primary

Found by the tester of the known issues, a model. The first client of a gateway that was idle during a promotion read
the old server.

## Cause

The other hosts were probed only while the gateway had clients, but the monitor connection stayed open.

## Fix

They are probed for as long as a server is monitored.

## Cost

An idle gateway keeps one connection to each standby, with four queries a second.

## Test

`TestIdleGatewayLeavesADeposedPrimary` in `internal/gateway`.
