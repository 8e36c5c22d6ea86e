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
- **Still open.** A function that takes both the name and `is_local` as arguments ends its session at a cutover, even if the
  caller passes true. The gateway does not follow arguments into functions, and assuming true would lose settings
  silently. An entry in `gateway.custom_settings` avoids it.
- **Cost.** A large Bind message with such an `is_local` parameter is buffered instead of streamed.
- **Tests.** `TestMovableFormsOfSetConfigSurviveACutover`, and `TestUnknownSettingNameIsComputed` for the forms that must
  stay computed.
