# Two deviated replicas confirmed a promotion

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

Two replicas rejected a row that the third had. After the loss of the primary, one confirmed the other, and repair deleted the
last copy of the row.

## Cause

Promotion compared only digests, and copies that deviate in the same way have equal ones.

## Fix

Each survivor reports whether it has deviated at the final position. A deviated target is confirmed only by an equal survivor
that has not. The preview warns of each deviated survivor.

## Cost and limits

If every survivor has deviated, a promotion needs `--allow-unverified`.

## Test

`TestDeviatedSurvivorDoesNotConfirmADeviatedTarget` in `internal/cutover`.
