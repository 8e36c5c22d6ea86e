# Repair restores the rows that a long transaction deleted

**Found by.** The tester who read the failure paths, a model.

**How it showed.** A transaction deleted ten rows and stayed open until the slot was lost. `repair --from REPLICA`
brought them back without `--restore-deleted`.

**Cause.** Repair called the WAL complete once it held the replica's last commit, although a commit lacks the writes
that precede the scan. It also resumed a scan one segment back, and ignored segments that were removed between two
scans.

**Fix.** The scan reports completeness itself, for the hasher and for repair. A commit is whole if its ID was assigned
after the scan began, which a horizon or a `RUNNING_XACTS` record shows. A scan continues with its open transactions,
and a missing segment or a lowered `wal_level` makes it incomplete. Row counts are trusted only from a complete scan.

**Cost.** A resync that needs the WAL now reads all of it until it ends, every 5 s. Deletes in a table whose keys the
WAL does not name need the operator whenever the WAL is incomplete.

**Test.** `TestGapSaysWhatItKnows` and `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
