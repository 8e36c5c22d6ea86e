# A role's max_staleness was ignored

Found by the gateway tester, a model. `ALTER ROLE ... SET lagproof.max_staleness = '2s'` showed in `SHOW`, and reads
used the gateway's default.

## Cause

At login, only the startup packet was read.

## Fix

The session takes both read settings from the defaults that its login reads.

## Cost

None.

## Test

`TestReadEndpointAppliesTheRequirementOfTheRole` in `internal/gateway`.
