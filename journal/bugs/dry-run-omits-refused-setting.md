# A dry run omitted a session whose setting the target refuses

- **Found by** the client tester, a model.
- **Symptom.** A session had set `force_parallel_mode`, which version 16 renamed. The dry run named no session, and the
  cutover ended it.
- **Cause.** The inspection asked only the source.
- **Fix.** It assigns each distinct set of settings on the target, with one connection for each login, for up to 3 s.
  Transaction mode now also ends such a session with 57P01.
- **Test.** `TestInspectionNamesASessionWhoseSettingTheTargetRefuses` in `internal/gateway`.
