# A view's advisory lock was granted twice

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode two workers took the same job from a view that calls `pg_try_advisory_lock`.
- **Cause.** The check after each transaction looked for locks only if a function's body named one.
- **Fix.** Views, rules and policies count too. Such a session ends with 08007.
- **Test.** `TestAdvisoryLockOfAViewEndsAPooledSession` in `internal/gateway`.
