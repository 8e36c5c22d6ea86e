# A NOT NULL constraint has two names after pg_upgrade

**Found by** the tester of the operator's tools, a model.

**How it shows.** A column is renamed while the source has version 16 and the target 18. After `pg_upgrade` of the source, `DROP CONSTRAINT` of that
column's `NOT NULL` fails on the replica, which serves no reads until an operator acts: `replay/not_null_name_differs_after_pg_upgrade`.

**Cause.** Version 18 names the constraint after the column when it creates it, which the two servers did before and after the rename.

**Not fixed.** No fix was tried; the options were only compared. A replica that adopts the primary's current name could be ahead of a `RENAME CONSTRAINT`
that it has yet to replay. Comparing the names would block cutovers for generated names, and not prevent the failure. Replaying by column needs
the constraint's column from before the statement, which the event of a drop does not have.
