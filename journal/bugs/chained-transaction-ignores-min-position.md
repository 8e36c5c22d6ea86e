# A chained transaction ignored a `min_position` that a function had set

Found by reading, by a model; the test then showed it.

**Symptom.** After a function had set `lagproof.min_position` and `COMMIT AND CHAIN` had followed, a read endpoint answered from before that position.

**Cause.** Before a transaction's first query the gateway [can only use `SHOW`](min-position-in-transaction-is-ignored.md), which fails for
a setting that was never assigned. So it asked only for those that the client's own statements had named.

**Fix.** A read endpoint defines both settings on each new server connection, with a `RESET` that it rolls back. It then asks for both
after any query that may have assigned one.

**Cost.** One round trip for each new server connection. `current_setting` returns an empty string instead of NULL for these settings.

**Test.** The case "function, chained" of `TestRequirementThatATransactionAssignsIsChecked`.
