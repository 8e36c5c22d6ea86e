# Logins from other hosts stalled open sessions

- **Found by** the gateway tester, a model.
- **Symptom.** 40 ms from the primary, a gateway completed 5.5 logins a second, and one `SELECT 1` of an open session took 19
  s during 150 of them.
- **Cause.** Each login took four round trips on the monitor connection to apply `pg_hba.conf`, and two for its role. The
  check of the fence queued behind them, so the lease ended. Tests had connected from the gateway's own address, which skips
  the rules.
- **Fix.** The logins that arrive during one read share the next, whatever their roles. Each still sees the rules and the
  role as of a time after its arrival. If one name is invalid in the database's encoding, that batch is read name by name.
- **Test.** `TestConcurrentLoginsAndACutoverShareTheirAccessChecks` in `internal/gateway`.
