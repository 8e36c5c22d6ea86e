# A change between user-defined types was decoded with the old type

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode, after `ALTER COLUMN ... TYPE` from `citext` to `ltree`, asyncpg's cached statement returned a wrong string.
- **Cause.** The comparison of result columns treated all user-defined types as equal, because their IDs differ between copies.
- **Fix.** It compares those IDs too, and a move translates them as it does parameter types.
- **Limit.** A session that has learned no type ID gets no translation. The first use after its move accepts any user-defined type
  (`clients/user_type_change_passes_result_check_after_cutover` in `test/knownbugs`). No fix was tried.
- **Test.** `TestRestoredStatementHasTheResultCheckOfADirectConnection` in `internal/gateway`.
