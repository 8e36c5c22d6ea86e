# RENAME COLUMN overwrote the column on every replica

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

A column had once been added with `DEFAULT 'open'`. After it was renamed, 700 paid invoices were open on all three
replicas, and `verify` named the intact primary.

## Cause

A marker carries the stored default (`attmissingval`) of every column of the altered tables. The replica took each name
that it lacked for a new column, and set the whole column to that value. The same test missed the new column of `DROP c,
ADD c DEFAULT now()`.

## Fix

The replica reads each table's `relnatts` before the statement, and corrects only a column with a higher number
afterwards. It needs nothing new from the primary, so markers that an older release has logged are safe too.

## Not chosen

Sending only the new columns. The primary has no trigger before each `ALTER TABLE`, and `xmin` of the attribute changes
with a rename too.

## Cost and limits

A column that is dropped and added under one name in one statement gets its value by an `UPDATE` of the table, not in
constant time.

## Test

`TestReplayWritesOnlyTheColumnsThatItAdds` in `internal/schema`.
