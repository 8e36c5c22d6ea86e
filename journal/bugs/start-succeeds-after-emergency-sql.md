# start reported a running migration after the emergency SQL

## Found by

The tester of the operator's tools, a model, as a lead. Its fixer reproduced it.

## How it showed

The emergency SQL removed lagproof from the primary. After a restart of the nodes, `start` printed "The migration is
running" and exited with 0.

## Cause

`start` read only the coordinator's phase.

## Fix

`start` asks the agents of the primary, and refuses if one reports that lagproof is not installed. `run` does not
refuse, because `uninstall` needs its nodes.

## Cost and limits

If an agent does not answer within 5 s, `start` reports the phase as before.

## Test

`TestEmergencySQLWorksWhileTheNodesAreUnresponsive` in `test/e2e`.
