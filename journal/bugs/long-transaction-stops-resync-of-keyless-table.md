# A long transaction on one table stops the resync of another

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A transaction outlived the WAL of its first insert. An update of another table, which had no key,
then needed an operator.

**Cause.** One commit whose first writes were missing made the row count of every table unknown.

**Fix.** While a transaction stays open across two probes, the horizon records the relations on which each open
transaction holds a write lock. Its missing writes can concern only those.

**Rejected.** Trusting the count unless a stored row has that transaction's ID: a later update hides such an insert,
which then balances a lost row.

**Cost.** One read of `pg_locks` for each checkpoint while such a transaction is open.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "long writer of another table", and
`TestOpenTransactionsHaveTheirSubtransactionsAndLocks`.
