# Values of set_config counted as names of settings

Found by the gateway tester, a model. After 1,000 e-mail addresses as values of `set_config($1, $2, false)`, a later
`SET` was silently lost in transaction mode.

## Cause

Every dotted word of the Bind message was taken for a name, and names beyond the limit were dropped.

## Fix

Only the parameter in the name's position is read. At the limit, transaction mode refuses the assignment.

## Cost

None.

## Test

`TestEverySpellingOfAnAssignmentIsKeptOrReported` in `internal/gateway`.
