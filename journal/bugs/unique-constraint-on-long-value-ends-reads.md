# A unique constraint that fits only with pglz ended a replica's reads

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

`ALTER TABLE ... ADD UNIQUE` failed on replicas that store the value with LZ4.

## Cause

The retry with pglz covered only `CREATE INDEX`.

## Fix

It also covers an `ALTER TABLE` that only adds a unique constraint.

## Cost and limits

A statement with other subcommands or clauses is left to the operator, because a late replay could change newer rows.

## Test

`TestUniqueConstraintThatFitsOnlyWithPglzIsBuilt` in `internal/replica`.

The tester of this fix, a model, found that it missed `DEFERRABLE` and other options, which it now accepts
(`TestDeferrableUniqueConstraintThatFitsOnlyWithPglzIsBuilt`). A statement with several subcommands stays a known issue.
