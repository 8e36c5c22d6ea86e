# Code that an owner added during a read ran as lagproof's role

## Found by

A model that read the fix of `owner-function-runs-as-lagproof.md`. The tests below reproduced it.

## How it showed

A reader found no user code in a table and read it as lagproof's role. The owner then created an index whose expression has a
constant call, which the planner of the next query evaluated. A statistics object, a domain's constraint and a cast did the same.
The comparison of a standby needed no race: it used `SET ROLE`, which the function undid.

## Cause

Those statements take no lock that conflicts with a read, and the planner uses the latest catalog, not the reader's snapshot.
The casts of a cached definition were not read again at all.

## Fix

Each read holds a shared advisory lock for its table, from before its snapshot. Such a statement of a role that is no superuser
takes it exclusively, on the primary and in a replay, and terminates a read that does not end within 300 ms. A read that finds a cast
which its definition lacks runs as the owner. On a standby, a superuser calls the owner's temporary function that its session on the
followed server has created.

## Not chosen

- `ACCESS EXCLUSIVE` at the end of the statement would also cover standbys. But it upgrades a `SHARE` lock, which deadlocks with any
  transaction that reads the table and then writes it.
- Reading every table as its owner is safe by construction. It materializes each result, excludes `COPY`, and leaves a temporary
  function of every owner on the primary, which makes `DROP ROLE` fail.

## Cost and limits

Each read has one more round trip. Such a statement can restart the copy of a table without a key.

The race remains on a standby, which sees no advisory lock, and in the statements of repair and of the copy's row estimate, which
do not use `snapshot.Read`. Without a superuser, the comparison of a standby still uses `SET ROLE`.

## Test

`TestCodeThatAnOwnerAddsDuringAReadNeverRunsAsTheReadersRole` in `internal/schema`, and `TestOwnerCodeCannotResetItsRoleOnAStandby`
in `internal/verify/scrub`.
