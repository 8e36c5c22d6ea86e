# A cutover converted the literal of another search_path

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** A statement that was only used under `SET LOCAL search_path` returned 2020-02-01 instead of 2020-01-02 after a
  cutover.
- **Cause.** `lagproof.warm_session` planned it under the session's own path, which converts the literals again.
- **Fix.** After that call the gateway again creates each statement that has settings of its own.
- **Cost.** Those statements are planned at their first use on the new primary.
- **Test.** `TestCutoverKeepsALiteralOfALocalSearchPathAndIgnoresAStalePreparation` in `internal/gateway`.
