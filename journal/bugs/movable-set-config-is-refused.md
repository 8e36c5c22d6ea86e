# Ordinary forms of set_config were refused

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** Transaction mode refused these with 0A000, and session mode ended their sessions at a cutover: a name cast to
  `character varying`, `varchar(100)` or `pg_catalog.text`, names from a `VALUES` list, and a computed name whose `is_local`
  is a true parameter. A function with `setseed(` in a comment, or with `is_local` as an argument, also ended its session.
- **Cause.** The scanner for computed names skipped only a few words of a cast, took every `is_local` but the constant for
  false, and searched the comments of a function's body.
- **Fix.** It skips those type names, reads the constants in the first column of a sole `VALUES` list, resolves `is_local`
  at Bind, and removes comments before the search. A cutover also reads the names that the scanner finds in functions.
  A `varchar` shorter than 63 may truncate the name, so that stays computed.
- **Second fix.** A function that takes both the name and `is_local` as arguments still ended its session at a cutover.
  Assuming true would have lost settings silently, so the scanner now follows the arguments: a call of such a function is
  scanned as the call of `set_config` that it causes. That holds only if the body uses the argument nowhere else and has no
  `FROM`, because an assignment or a column could otherwise replace it. Any other function stays computed.
- **Cost.** A large Bind message with such an `is_local` parameter is buffered instead of streamed.
- **Tests.** `TestMovableFormsOfSetConfigSurviveACutover`, and `TestUnknownSettingNameIsComputed` for the forms that must
  stay computed.
  `TestSettingThatAnArgumentOrAQueryStringNamesSurvivesACutover` and `TestOnlyAnUnchangedArgumentIsForwarded` cover the second fix.
