# A repaired replica served no reads during an upgrade

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

An upgraded replica skipped an update and was repaired, but had no position until the primary's agent was upgraded. The gateway
referred to `status`, which showed no deviation.

## Cause

A released verifier reports a match only to a replica in a resync. Nothing read `lagproof.deviation` for `status`.

## Fix

A deviated replica also reads its last match from the verifier's status, which every release serves. `status` warns of each
deviated table.

## Cost and limits

Each replica reads `lagproof.position` once more every 2 s.

## Test

`TestDeviatedReplicaServesNoReadsUntilItIsCorrected` in `test/e2e` covers `status`. The upgrade was checked with a script against
fe3df62, and has no Go test.
