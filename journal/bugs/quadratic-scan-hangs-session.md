# The SQL scanner took quadratic time

Found by the gateway tester, a model. A 2 MB query of unclosed `set_config(` got no answer in 30 s.

## Cause

Each call was scanned to its closing parenthesis. `INTO TEMP`, `EXPLAIN (`, dotted names and `GRANT` in a `DO` block had
the same fault.

## Fix

One pass keeps a stack of open calls, and the other lookaheads run once for each statement.

## Cost

None.

## Test

`TestScanIsLinear` in `internal/gateway/sqlscan`.
