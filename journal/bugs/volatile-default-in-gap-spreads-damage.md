# A volatile default in a gap spreads damage

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap only added a column with `DEFAULT gen_random_uuid()`. Damage in another column reached every
replica.

**Cause.** The replicas emptied the table for the resent rows, which the gap had lost, and so destroyed the witness.

**Fix.** A replica runs a missed statement on its own rows and records the columns that it computed. A difference in
only those columns is a write; any other needs the usual evidence.
A first version let `repair --from REPLICA` restore a damaged row with the replica's own computed value; such a row now needs
`--revert-written`.

It also required a differing column, but the 16-bit checksums of one in 65,536 rows are equal. For the same reason one
damaged value in 65,536 [passed as a write](equal-checksum-spreads-damage-in-gap.md).

A table without a key, or whose key the statement computes, was [fixed later](resent-rows-replace-lost-rows.md).

**Cost.** The resync quarantines each row of the table, and the replica evaluates the default once for each. An update
before the statement needs an operator if the WAL is gone. So does a later statement that makes the column the key, or computes
another column from it.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "volatile default".
