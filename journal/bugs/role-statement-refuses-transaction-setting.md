# A role statement failed after `SET transaction_isolation`

A regression, found by the tester of the fence's fixes, a model. A query string with both failed with 25001 through a gateway.

**Cause.** The gateway's check of the fence had taken the transaction's snapshot. It made way only for `SET TRANSACTION` and `BEGIN`.

**Fix.** The scanner also recognises the three settings, and `SET LOCAL TRANSACTION` and `SET SESSION TRANSACTION`.

**Cost.** These spellings share the limit of [the others](role-change-passes-cutover-after-check.md).

**Test.** `TestRoleChangesNeedTheCurrentEpoch` in `internal/gateway`.
