# A login with `enable_seqscan = off` took a second

- **Found by** the gateway tester, a model.
- **Symptom.** With that startup option, each new backend connection took 0.9 to 1.1 s.
- **Cause.** The query that reads a login's defaults must scan two catalogs. Before version 18 the setting adds a cost to such a scan
  that exceeds every JIT threshold.
- **Fix.** The query turns `jit` off for its own transaction. That hides the source of the setting, so it is taken from
  `pg_db_role_setting`, as for `statement_timeout`.
- **Test.** `TestOriginIsReadWithoutJITAndKeepsThatDefault` in `internal/gateway/upstream`.
