# A rejected name of a local setting ended the session

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** After `set_config($1, 'x', true)` with invalid UTF-8, the next read of the session's settings failed and ended it.
- **Cause.** The gateway kept the parameter's bytes, although the server had rejected them.
- **Fix.** It keeps a name only if that is ASCII, or valid in a UTF-8 database, and has no zero byte.
- **Test.** `TestInvalidOrManyLocalSettingNamesLeaveTheSessionUsable` in `internal/gateway`.
