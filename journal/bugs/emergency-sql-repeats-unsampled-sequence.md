# The emergency SQL repeated the values of a sequence without a sample

## Found by

The tester of the operator's tools, a model.

## How it showed

A replica was dumped just after a cutover, or just after the first use of a sequence that feeds a text key. After the
restore and the emergency SQL, an insert failed with 23505.

## Cause

`lagproof.release_sequences` added its margin only to a sample of the primary, and left a sequence without one at its
own value. A `CYCLE` sequence without a sample likewise continued after its furthest row.

## Fix

The copy's own value stands in for a missing sample.

## Cost and limits

A sequence that feeds no integer column skips ahead even if it was never used, because the copy cannot know that: the
primary can have used it since the last sample. Four tests had asserted that such a sequence starts at 1, and now
assert the value after the margin.

## Test

`TestReleasedSequenceWithoutASampleContinuesAfterItsOwnValue` in `internal/schema/fence`.
