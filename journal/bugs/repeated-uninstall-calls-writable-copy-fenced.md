# A repeated uninstall called a writable copy fenced

## Found by

The tester of the operator's tools, a model.

## How it showed

After `uninstall --unfence-replicas`, a run without that flag printed "stays fenced" for a copy that accepted writes.

## Cause

The command printed the planned outcome.

## Fix

The agent reports whether the database lacks `lagproof.fence` or every fence trigger, and the outcome is then `unfenced`.
`run` uses the same test for its lines about a stopped migration.

## Cost and limits

With an agent of an earlier release, the planned outcome is still printed.

## Test

`TestUninstallWaitsForEveryCopyAndUnfencesOnlyOnRequest` in `test/e2e`.

The tester of this fix, a model, showed that a partly removed fence still counts as one, because the agent reports only that no trigger is left
(`operator/interrupted_emergency_sql_is_reported_as_fenced`). No fix was tried.
