# A read option with a hyphen was ignored

- **Found by** the gateway tester, a model.
- **Symptom.** With `options=--lagproof.min-position=N`, `SHOW` had the value and reads ignored it.
- **Cause.** The gateway parsed `options` itself.
- **Fix.** After the login it takes both read settings from the server.
- **Test.** `TestReadRequirementOfALoginIsTheServersValue` in `internal/gateway`.
