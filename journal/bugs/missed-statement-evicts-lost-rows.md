# A missed statement evicts rows that the primary has lost

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A standby that lacked a page took over, and the gap added a unique constraint or `NOT NULL`. The rows of
that page left every copy, and the verdict was `match`. With one damaged row, the advised repair deleted it from the primary.
One evicted row also let a damaged key reach the replicas.

**Cause.** A regression of [the fix for statements that fail on stale rows](missed-ddl-on-stale-rows-stops-resync.md). A
replica evicted the rows on which the statement failed. A row that both copies lack differs nowhere, and every row that only
the primary had counted as written.

**Fix.** The eviction is removed. The statement fails and the replica keeps its rows.

**Rejected.** A finer search: after `SET NOT NULL`, every row fails alone.

**Cost.** Such a statement, other than `CREATE INDEX`, needs an operator again.

**Test.** `TestStatementsInAResyncKeepTheRowsThatTheyReject`, and `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "index
that fails on the witness of damage".
