# A cutover lost a setting that a function with an OUT parameter assigned

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** `app.tenant` was NULL after a cutover. A seed that passed through any wrapper of `set_config` was lost too.
- **Cause.** PL/pgSQL's `$n` counts OUT parameters, and a call does not. The summary of a forwarded call omitted the seed.
- **Fix.** A function with a parameter that is not IN counts as computing the name, and a forwarded seed as hidden state. Such
  sessions end with 57P01.
- **Test.** `TestSessionWhoseRelationOrArgumentCreatedHiddenStateEndsAtACutover` in `internal/gateway`.
