# `promote` took a refused login for a lost primary

Found by the core tester, a model. The primary site's nodes were down, its database ran, and the operator's host had no password for it.
`promote` succeeded, and both sites accepted writes.

**Cause.** Every error of the direct probe counted as unreachable.

**Fix.** A server that refuses the login or the query for its credentials, privileges or connection limit is reachable.

**Cost.** A rule of `pg_hba.conf` that rejects everyone does not suffice for a promotion; the operator stops the server.

**Test.** `TestServerThatRefusesTheOperatorsLoginIsReachable`.
