# A local setting whose name was a parameter was undefined after a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** After `set_config($1, $2, true)`, `current_setting` gave an empty string before a cutover and 42704 after it.
- **Cause.** The gateway recorded the name of a local assignment only if it was a constant.
- **Fix.** It also reads that name from the Bind message.
- **Cost.** A session keeps [1,000 such names](local-setting-names-exhaust-limit.md). In transaction mode each new one causes one read of the settings.
- **Test.** `TestSettingNamesInParametersAndShiftJISMove` in `internal/gateway`.
