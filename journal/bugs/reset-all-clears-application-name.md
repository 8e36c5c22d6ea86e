# RESET ALL cleared application_name

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode, a column default stored an empty `application_name` after `RESET ALL`.
- **Cause.** A pooled backend logs in without that name, so a reset returned to none until the next change of backend.
- **Fix.** The gateway assigns it again after the transaction that reset it. Until the end of that transaction or pipeline it
  is still empty; only a connection for each name would avoid that.
- **Cost.** One more round trip after such a reset.
- **Test.** `TestResetKeepsTheApplicationNameOfTheLogin` in `internal/gateway`.
