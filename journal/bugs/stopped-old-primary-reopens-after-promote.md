# A stopped old primary accepted writes when it started again (open)

Found by the core tester, a model. The primary site was cut off, its databases were stopped, and another site was promoted. The server then started while
the link was still down, and the log store, which had kept running, confirmed it.

**Cause.** That store cannot tell this from a restart or failover during a link break without a promotion. It is the limit of
`limits/isolated_primary_accepts_direct_write`, but the manual said that a restart ends it.

**Rejected.** Requiring an answer from another site would stop the primary at every restart or failover while its links, or with two sites the target's
host, are down.

**Change.** The runbook has the operator stop the site's nodes too. The confirmation then needs every replica's agent.
