# A pinned function blocked the cutover after pg_upgrade

## Found by

The tester of the operator's tools, a model.

## How it showed

After `pg_upgrade` of a target of version 17, or a restore of its dump, the `SET search_path` that lagproof had given a
function was a schema difference that blocked every cutover.

## Cause

`lagproof.pinned_function` held only the OID of the function, which neither operation keeps.

## Fix

Each row also has the signature, and the identity of the database in which its OID is valid. `lagproof.relink_objects`
finds the function by its signature if that identity has changed, and otherwise updates the signature. Going by the
signature alone would take a function that the application has created again for a pinned one. A `regprocedure` column
would make `pg_upgrade` refuse.

## Cost and limits

On a primary, the signature follows a rename within one refresh of the status, about 5 s. A dump in that interval, or one
that an earlier release wrote, still has the fault. That follows from the code; `copy/dump_of_previous_release_lacks_deferred_index`
in `test/knownbugs` shows the same cause for a deferred index. No fix was tried.

## Test

`TestRestoredDumpOfAnUnfinishedCopyKeepsItsPinsAndDeferredObjects` in `internal/schema`.
