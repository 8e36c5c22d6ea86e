# Transactions that overlap on two connections abort every attempt (open)

Found by the cutover tester, a model. The hold queues a client's inner transaction while it waits for the outer one.

A gateway cannot see which connections belong to one client. These rules were worked through, and none was built:

| Rule for a hold that makes no progress | Result |
|---|---|
| Admit every queued transaction | That includes new outer ones, which get stuck in turn. Two groups of clients alternate. |
| Admit a random half | As many clients get stuck as get free. |
| Admit each connection once | A pool gives the inner transaction a connection that has had its turn. |
| Admit only statements outside a transaction block | Never adds a stuck transaction, but misses every inner transaction that has a `BEGIN`. |

The [staged hold](../decisions/staged-hold.md) removed it for clients whose outer transactions have their own connections.

**Test.** `cutover/overlapping_transactions_of_one_pool_prevent_cutover.sh` in `test/knownbugs`.
