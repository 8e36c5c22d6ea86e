# A user mapping lost its options without a superuser

Found by the operator tester, a model. With the documented grants on the source, the new primary's user mapping had no options,
and its foreign tables failed. Nothing had named it.

**Cause.** `pg_user_mappings` shows NULL for options that the role may not see. `pg_dump` and the comparison both took that for no
options.

**Fix.** The comparison tests the view's own conditions, and a hidden value equals nothing, so the mapping blocks the cutover by
name. The options still cannot be copied.

**Cost.** The operator sets the options on the target and accepts the name.

**Test.** `TestWhatLagproofsRoleCannotReadIsNamed` in `internal/schema`. Without the fix there is no condition.

A script now shows the missing options: `cutover/unreadable_user_mapping_is_not_copied.sh` in `test/knownbugs`. No fix exists, because the server shows them
only to a superuser, to the mapped role and, for PUBLIC, to the owner of the foreign server.
