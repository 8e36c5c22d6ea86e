# `cutover` paused writes long after its timeout

A known observation, whose cause the tester of the known issues, a model, found.

**Symptom.** `cutover --timeout 5s` switched the primary after 20 s, when a transaction that delayed a slot ended.

**Cause.** The timeout only kept new attempts from beginning, and the steps of a preparation have 30 s each.

**Fix.** The request carries the remaining time, and the driver aborts a preparation that exceeds it. It allows at least 10 s, so that a short timeout still makes one attempt.

**Test.** `TestPreparationEndsAtTheTimeoutOfTheCommand`.
