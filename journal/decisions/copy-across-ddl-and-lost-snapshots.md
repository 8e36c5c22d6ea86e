# The initial copy across DDL and lost snapshots

## DDL on a table with deferred indexes

Deferred indexes are stored as statements, which a rename, a dropped column or `DETACH PARTITION` outdates. The replay therefore built them first, for the
whole partition tree, while the log waited. With hourly partition DDL, no index of that tree stayed deferred.

| Option | Verdict |
|---|---|
| Edit the stored text | It needs a rule for each form of DDL. |
| Read the definitions from the primary | Its catalog is at a later position. |
| Keep empty, invalid indexes | They cannot be created inside the replay's transaction. |
| A trial on the emptied tables | Chosen. `TRUNCATE` is transactional, so the trial builds empty indexes, runs the statement, describes the result and rolls back. |

The statement then runs on the real tables. Their new deferred statements are the trial's description minus the real one. If the real tables have anything
that the trial's lack, the old replay runs instead. The trial locks every partition that has a deferred build, which cancels a concurrent one. Deferred
foreign keys and checks are not described, so their tables keep the old replay.

The test of this found an older bug: once a new partition had created the partitioned index, `DROP INDEX` of it left the statements that attach to it.

## A table without a key

A change does not say which of several equal rows it affects, so such a table is read in one snapshot, and a restart discarded all of it.

| Option | Verdict |
|---|---|
| Store the snapshot's name and join it again | It ends with the donor's process or the server. |
| Select the old snapshot's rows by `xmin` | A frozen row keeps an `xmin` from before a wraparound. After an hour at 120,000 transactions/s, a tenth of the old rows would be skipped. |
| Count the touched values again at the end | One snapshot and one full read, which is the original problem. |
| Continue in a new snapshot, and end with a resync | Chosen from 16 MiB on. Only rows that were written between the snapshots can be wrong, and the hash trees find those. |

The first scrub pass of such a table still needs one snapshot. That of any other table now continues after a failover, because a physical standby has the same `ctid`s.
