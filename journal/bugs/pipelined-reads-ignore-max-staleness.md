# Pipelined reads ignored max_staleness

Found by the tester of recorded histories, a model. A client that always had a query in flight read a cut-off replica
for 39 s, with a limit of 10 s.

## Cause

The requirement was checked when a session took a permit, and a pipeline kept its permit for 1,024 batches.

## Fix

The first statement that can take a snapshot is checked in every transaction, against an observation of the attached
connection's own server. If the wait fails, the gateway makes that statement fail on the server with 57P03.

## Cost

No round trip while the shared observation, at most 100 ms old, meets the requirement.

## Test

`TestEveryTransactionOfAReadEndpointIsChecked` in `internal/gateway`.
