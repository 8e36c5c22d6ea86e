# A mention of pg_settings hid a computed setting name

- **Found by** the gateway tester, a model.
- **Symptom.** A setting from `set_config(k, v, false)` was silently lost if the statement also mentioned `pg_settings`.
- **Cause.** The scanner assumed that such a statement takes its names from that view.
- **Fix.** That holds only for one call whose name is the column `name` of the `pg_settings` that follows `FROM`.
- **Cost.** Other forms count as a computed name, even if a join restricts them to listed settings. They need
  `gateway.custom_settings`.
- **Test.** `TestOnlyANameFromTheSettingsCatalogIsListable` in `internal/gateway/sqlscan`.
