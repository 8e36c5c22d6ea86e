# A rejected name of a local setting ended the session

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** After `set_config($1, 'x', true)` with invalid UTF-8, the next read of the session's settings failed and ended it.
- **Cause.** The gateway kept the parameter's bytes, although the server had rejected them.
- **Fix.** It keeps a name only if that is ASCII, or valid in a UTF-8 database, and has no zero byte.
- **Test.** `TestInvalidOrManyLocalSettingNamesLeaveTheSessionUsable` in `internal/gateway`.

The tester of this fix, a model, showed two cases that remain, for which no fix was tried: the same name in a lasting `set_config`
(`clients/rejected_setting_name_ends_session`), and a local name with a library's reserved prefix, which worked before local names
were carried over (`clients/reserved_local_setting_name_ends_session`).
