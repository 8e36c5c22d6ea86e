# Digests that survive ADD COLUMN and RENAME

**Problem.** A row digest covered the table's name, the column names and every value. PostgreSQL adds a column or renames
one without touching a row, but every copy then read the whole table again, without a verdict meanwhile.

## Options

| Option | Assessment |
|---|---|
| Identify a column by `attnum` or by its order, and omit NULL | Not built. A dump drops the gaps in `attnum` and reorders an inheritance child's columns. It also does nothing for a constant default. |
| Omit a value that equals `attmissingval` | Not built. `VACUUM FULL` on one copy clears that value, and a region that is added later never has it. |
| Sum a hash for each cell, so that a new column is a closed-form term | Not built. A rename would need a sum for each column in each leaf, and a keyless row has no identity. |
| Keep stable column numbers in a replicated table | Not built. Each way to create a copy would have to carry it, and it would be wrong after DDL that bypasses the triggers. |
| **Each index records a lineage, and replicas adopt the primary's** | Chosen. |

The first four change every digest or need new replicated state. A lineage holds the names under which a table was first hashed,
and the missing value of each column added since. An added column that has this value is left out of the hash input. An unaltered
table has the digests of the first release, so `version.Digest` stays 1 and an upgrade rebuilds nothing.

## Why a match is still true

A digest is a function of the row and the lineage, and each checkpoint has a digest of the lineages. Checkpoints with different
lineages are `pending`. The replica then takes the primary's lineage and reads that table again, so a default that differs between
copies becomes an ordinary mismatch of rows. An agent of the first release cannot adopt a lineage, so its peer returns to a new one.

Rows with the new column reach the feed before the index has read the definition. The feed reads only the missing values, and the
next reading of the definitions checks them; if a column was dropped in between, the table is built again. We rejected having the
feed adopt the whole definition: it can be newer than the checkpoint, and races with the catalog reader. Streamed columns are
matched by their order, so a rename that is undone needs no detection. The scrub checks the column list under its lock,
because a read without the new column would look like damage.

## Measurements

One table of 230-byte rows on four sites of one busy machine, one run each. The statements were `ADD COLUMN` without and with
a constant default, `RENAME COLUMN` and `RENAME TO`. Bytes are the heap blocks that PostgreSQL counted for all four.

| Rows | Build | Seconds to a match, for each statement | MiB read on the primary | On a replica |
|---|---|---|---|---|
| 200,000 | 084bbd8 | 0.59 to 1.03 | 223 | 179 |
| 200,000 | Lineages | 0.26 to 0.34 | 45 | 0 |
| 2,000,000 | 084bbd8 | 1.79 to 2.53 | 1,786 | 1,976 |
| 2,000,000 | Lineages | 0.19 to 1.27 | 0 | 86 |

We did not trace the 45 and 86 MiB. The counters include other readers, such as autovacuum and the comparison with a standby.

## What still reads a table

`DROP COLUMN` does, because the index holds no digest of a single value of a narrow row. So does a rename that a generation
expression mentions, and a renamed column of a table with a generated column that is written before the definitions are read.
A primary that loses its index starts new lineages. At first the replicas then read the altered tables again, after the primary.
Now the primary adopts a replica's lineage for a table of which it has read less than half, which normally repeats a second of work.

## Three replicas at one checkpoint

The comparers run concurrently. Once the first had made the primary adopt a lineage, the primary's old table was gone, so it was no longer restartable for a later
comparer of the same checkpoint. That replica then adopted the lineage that the primary had just given up, and read its table twice. A test failed on that once, with 5 ms between
the two log lines. A replaced table now counts as restartable, which at worst defers the alignment by a checkpoint.
