# A setting name from pg_settings was refused

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** Transaction mode refused `set_config` with 0A000 if its name came from `pg_settings` through a join, a subquery or a cast.
- **Cause.** The scanner accepted only a bare column, and `pg_settings` as the first relation.
- **Fix.** It also accepts `::text`, an alias of `pg_settings` anywhere in the call's own `FROM` clause, and `(SELECT name FROM pg_settings ...)`.
  Other forms still count as computed names, because a wrong guess would lose the setting.
- **Test.** `TestOnlyANameFromTheSettingsCatalogIsListable` in `internal/gateway/sqlscan`.
