# A stale horizon spreads damage

**Found by.** The tester of the repair fixes, a model.

**How it showed.** Rows were written while the primary's agent was down and its mirror served the log. After a failover
and the loss of the WAL, damage in one of them reached every replica.

**Cause.** Only that agent advanced the horizon, and every later transaction counted as one of the gap.

**Fix.** The horizon excludes the transactions that the stream has delivered since its snapshot. Once those span 30 to
60 seconds, the other IDs below them are unknown. If the digest index is lost, the agent reads the log from the
replica's horizon to the gap; if that part of the log is gone and long, nothing is known.

A tester, a model, then showed both errors of that estimate: damage in a row of a savepoint spread, and a transaction that stayed open for
a minute needed an operator. While the agent is unreachable and the log grows, the leading log store now writes a snapshot into a barrier
marker each second. The agent adopts it when it reads that marker.

**What remains.** A row that a subtransaction wrote after the last snapshot, normally within two seconds of the gap. `pgoutput` names only the top-level transaction, and the commit record that lists the others is gone, so its
`xmin` looks exactly like that of a transaction that was open when the gap began. Calling both unknown would make every
such failover under load wait for an operator.

No later snapshot can close that window, because the server can fail between any commit and the next snapshot.

**Cost.** One marker and one connection for each second with writes while the agent is down.

**Test.** `TestDeliveredTransactionsAreNoWritersOfAGap` and `TestDamageIsNoWriteOfTheGapWhileTheAgentWasDown`.
