# A partition bound changed under array_nulls = off

**Found by** the tester of the changes to replay, a model.

**How it showed.** The bound `ARRAY[NULL, 'a']` became `{"NULL",a}` on a replica.

**Cause.** The primary's value replaced the expression, and that setting has no literal for a NULL element.

**Fix.** Such a bound keeps its original text, which each copy evaluates.

**Test.** `TestReplayUsesThePrimarysPartitionBound` in `internal/schema`.

**Open.** If that text also depends on the time, the copies get different bounds, which is a mismatch:
`replay/computed_bound_differs_without_array_nulls`. No fix was tried. A replay under `array_nulls = on` would change the statement's other literals.
