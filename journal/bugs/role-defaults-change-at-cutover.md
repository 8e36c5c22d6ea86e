# A cutover replaced a session's defaults

Found by the gateway tester, a model. After `ALTER ROLE ... SET search_path` and a cutover, an older session wrote to
another schema's table, nine hours off.

## Cause

The move copied only settings that the session had assigned, and the successor was a new login. Transaction mode had the
same fault whenever it opened a connection.

## Fix

A session records its settings at login. If a new connection has other role or database defaults, the gateway logs in
again with the session's values as startup parameters. `SET` would not do, because `RESET` and `DISCARD ALL` would then
return to the new defaults. If the server refuses a value, or a custom setting has gained a default, which nothing can
undefine, the session ends with 57P01.

## Cost

Nothing per transaction. Two logins instead of one for each connection of a session whose defaults have changed.

## Test

`TestSessionKeepsTheDefaultsOfItsLogin` in `internal/gateway`.
