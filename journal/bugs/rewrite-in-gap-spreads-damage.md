# A rewrite in a gap explains every row

**Found by.** The tester of the known issues, a model.

**How it showed.** A failover to a damaged standby, one insert and `ALTER COLUMN TYPE` copied the damaged row to every
replica.

**Cause.** One write to the replaced file made the rewrite's `xmin` count as a write of each row.

**Fix.** That `xmin` explains only a row that the replica lacks. A row that both have needs its key among the updates or
deletes in the WAL. An update logs its whole new row, whose key can be decoded without the old layout if the key columns
come first. Otherwise the number of differing rows must equal that of the distinct rows that were updated, which the
scan counts by their locations. Without the WAL, a table counts as rewritten if its `pg_class` row and all its rows are
recent.

**Rejected.** The number of updates as an upper bound: one hot row would excuse any damage.

A first version also took the inserts before the gap for rows of the gap, so it missed their updates, and `repair --from
REPLICA` reverted them. The new test showed that; locations are now recorded only from the replica's last commit on.

**Cost.** A busy table whose key is not first or not decodable needs the operator after a rewrite in a resync. A scan
keeps up to 2^20 locations and row prefixes, about 150 MB.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
