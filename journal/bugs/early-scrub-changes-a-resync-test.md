# A test of the resync depended on when the first scrub ran

`TestRowsThatMayBeDeletedAreRestoredOnlyOnRequest` failed in both of its cases in one full run at a load average of about 170.

**How it showed.** The test zeroes a page of two tables, deletes three other rows of each in a gap, and expects that nothing tells the lost rows from
the deleted ones. For the first table, lagproof listed only the 185 lost rows in one case, and restored exactly those in the other.

**Cause.** The test's own set-up. The restart after the first table's damage also started the primary's agent, which ran until the second restart had
ended. Both agents' logs show that the scrub found the 185 rows in that time, before the gap. With that evidence both results are right: no deleted row returned.

**Change.** The test restarts only the database, so the agent stays down as its comment intended. Its assertions, rows and timeouts are unchanged.
Other tests keep the restart with the agent, which once exposed a real fault (`repair-refuses-donor-in-resync.md`).

The same run failed the set-up of the known-bug script `clients/isolated_gateway_reads_deposed_primary`. It wrote once, directly after it had promoted an
asynchronous standby, which is rightly fenced until its roll-forward. It now repeats that write until it is accepted.
