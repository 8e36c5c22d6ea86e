# VALIDATE CONSTRAINT on a replica

## Problem

On the primary, `VALIDATE CONSTRAINT` scans a table while the application writes. A replica ran it in the applier's transaction, so the log waited for the
whole scan: hours at the design point. The read endpoints refuse queries after 10 s.

## Options

| Option | Assessment |
|---|---|
| Validate beside apply, like [an index build](index-builds-beside-apply.md) | Not built. The usual next statement is `SET NOT NULL` or `ATTACH PARTITION`, which relies on the valid constraint and would otherwise scan under the applier's lock. The scan's snapshot would also keep every version of the hot rows. |
| Set `convalidated` and then run the statement, which finds nothing to do (chosen) | No scan. The primary has checked the rows of this position, and verification compares them. |

The write to the catalog needs a superuser. A table below 32 MiB, a copy with a deviation or a failed statement, a statement with further actions and a foreign key
with partitions keep the scan.

## Cost

A replica that has diverged without knowing it used to fail the statement, and now accepts it. Until verification and repair have replaced the row, that row can violate a
valid constraint, including a later `NOT NULL`. `TestValidationOfLargeTableReadsNoRowOnTheReplica` uses such a row to show that nothing is read.
