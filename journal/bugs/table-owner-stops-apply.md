# FORCE ROW LEVEL SECURITY stopped every applier

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

After `start`, an owner forced row level security on a table whose check calls a function. Its next row stopped apply
for all tables.

## Cause

The owner can then not write every row, and lagproof refuses to run the function as its own role. `check` refuses such a
table, but DDL could produce one later.

## Fix

An `ALTER TABLE` or `CREATE INDEX` that leaves a table with forced row level security in that state fails on the
primary, unless `schema.allow_privileged_functions` is set.

## Cost and limits

The fix is partial. A `REVOKE` of a function (for the table, see `revoke-from-owner-stops-apply.md`), `ALTER ROLE` or a new domain constraint can still stop apply. Refusing
those would reject a script that grants the privilege in its next statement.

## Test

`TestRowSecurityThatWouldStopTheAppliersIsRefused` in `internal/schema`.
`TestFunctionsThatBecomePrivilegedRunOnlyWithTheOption` now reaches the stopped state by `REVOKE`.
