# A setting in query_to_xml or EXECUTE was lost

- **Found by** a model that read the scanner; the tests below confirmed it.
- **Symptom.** After `query_to_xml('SELECT set_config(...)')`, or `EXECUTE assign ('app.tenant', ...)`, a cutover silently
  lost the setting.
- **Cause.** The scanner skipped that string, and resolved a parameter that names a setting only at Bind.
- **Fix.** It scans the strings of built-in functions that run a query, four levels deep. `EXECUTE` is scanned like [a
  function that passes its argument on](movable-set-config-is-refused.md).
- **Tests.** `TestSettingThatAnArgumentOrAQueryStringNamesSurvivesACutover` and `TestSettingThatExecuteNamesSurvivesACutover`
  in `internal/gateway`.
