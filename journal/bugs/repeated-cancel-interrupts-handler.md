# One cancel request also interrupted its handler

- **Found by** the tester of the known issues, a model.
- **Symptom.** A request within 0.5 s of its statement also cancelled a slow handler for `query_canceled`, in 5 of 5 runs.
- **Cause.** The gateway [repeated](../decisions/gateway-cancel.md) every such request, in case the backend had discarded it.
- **Fix.** The query that looks for a wait for the standby also shows whether the backend has worked on one message for 20
  ms. Such a backend accepts the signal, so it is not repeated.
- **Cost.** A cancel request on a read endpoint now runs that query too.
- **Test.** `TestCancelRequestIsNotRepeatedForStatementThatTheBackendIsExecuting` in `internal/gateway`.
