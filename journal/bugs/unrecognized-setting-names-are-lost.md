# Settings in other spellings were lost

Found by the gateway tester, a model. `set_config(('app.tenant'), ...)`, a cast or a comment before the name lost the
setting at the next change of connection.

## Cause

A regular expression found the names.

## Fix

They come from the tokens. A lasting assignment to a computed name is refused in transaction mode and ends the session
at a cutover, unless `gateway.custom_settings` has an entry. `UPDATE pg_settings` and `SET seed` are recognized.

## Cost

No round trip. Code that computes names must list them.

## Test

`TestEverySpellingOfAnAssignmentIsKeptOrReported` in `internal/gateway`.
