# A target restored from a dump of its unfinished copy lacked its indexes

## Found by

The tester of the operator's tools, a model, as a lead from the code. Its fixer reproduced it.

## How it showed

A target was dumped before its deferred index was built, and was replaced with that dump. It finished the copy without
the index and with an unpopulated materialized view, and the schema comparison refused the cutover.

## Cause

`lagproof.deferred_statement` and `lagproof.stale_view` held only OIDs. Rows whose OID named no relation were skipped.

## Fix

The rows also have names, and `lagproof.relink_objects` gives them the new OIDs. See [the same fault of pinned
functions](pinned-function-blocks-cutover-after-pg-upgrade.md).

## Cost and limits

A dump that an earlier release wrote has no names, and neither has a view in the first 5 s after a repair marks it. The
restore of a dump computes each populated view anyway. `copy/dump_of_previous_release_lacks_deferred_index` in
`test/knownbugs` shows the dump of an earlier release. No fix was tried.

## Test

`TestRestoredDumpOfAnUnfinishedCopyKeepsItsPinsAndDeferredObjects` in `internal/schema`.
