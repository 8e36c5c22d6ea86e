# Replicas refused reads while an idle primary's agent was down

Found by the gateway tester, a model. Ten seconds after the last write, every replica's read endpoint failed with 57P03, although it had every write.

**Cause.** Staleness is the age of the last applied commit, and only the agent's checkpoint markers made an idle primary commit.

**Fix.** A gateway whose read waits for a stale replica commits a barrier marker on the primary, at most once a second. A replica that is current
applies it at once; any other still times out. A periodic marker of the leading log store would also work, but would add commits that no reader needs.

**Cost.** In that state, one read in each `max_staleness` waits for a commit and its replication.

**Test.** `TestStaleReplicaMakesAnIdlePrimaryCommit`.
