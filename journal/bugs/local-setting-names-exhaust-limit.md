# Names of local settings exhausted the limit of custom settings

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** After local `set_config($1, $2, true)` calls with over 1,000 names, `SET app.tenant = 1` failed with 0A000.
- **Cause.** Those names counted towards the session's custom settings.
- **Fix.** They have their own limit of 1,000, beyond which the gateway ignores them.
- **Open.** An ignored name is undefined after a cutover, where it was empty before. So is a name that is not ASCII, unless the database
  and the client use UTF-8. Without a limit, each read of the settings would grow with the session's age.
- **Tests.** `TestInvalidOrManyLocalSettingNamesLeaveTheSessionUsable` in `internal/gateway`, and the known bug
  `clients/excess_local_setting_is_undefined_after_cutover`.
