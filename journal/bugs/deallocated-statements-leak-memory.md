# DEALLOCATE did not free the record of a statement

Found by the gateway tester, a model. 300,000 deallocated statements with `set_config` left 100 MB in the gateway.

## Cause

Only Close and Parse messages removed a statement's summary, even if they failed.

## Fix

Summaries follow the server's responses in both pool modes. `DEALLOCATE` inside a function is still unseen.

## Cost

None.

## Test

`TestSummariesFollowTheServersStatements`, `TestRandomPipelinesThatReuseNamesGetTheSameResponsesAsFromPostgreSQL` in
`internal/gateway`.
